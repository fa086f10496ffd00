//! Every trace of a standby that the connector has seen, which is the table `snapdex.roster`.
//!
//! A trace counts against the primary until it is explained, or an operator has it forgotten. Nothing
//! is forgotten because it has gone, since a standby that is promoted goes too.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::hosts::Survey;
use super::report::Report;
use crate::login::Session;

const READ: &str = "
    SELECT standbys, (SELECT coalesce(json_agg(it), '[]')::text FROM snapdex.roster it) FROM snapdex.installation";

const SAVE: &str = "
    WITH gone AS (
        DELETE FROM snapdex.roster WHERE (kind, name) IN (
            SELECT kind, name FROM json_populate_recordset(NULL::snapdex.roster, $1::text::json))
    )
    INSERT INTO snapdex.roster SELECT * FROM json_populate_recordset(NULL::snapdex.roster, $2::text::json)
    ON CONFLICT (kind, name) DO UPDATE SET description = excluded.description, is_explained = excluded.is_explained";

const COUNT_AND_COMMIT: &str = "
    UPDATE snapdex.installation SET standbys = seen
    FROM (SELECT count(*) FROM snapdex.roster WHERE kind = 'standby') it (seen) WHERE standbys < seen;
    COMMIT";

const FORGET_PROMOTED: &str = "
    WITH promoted AS (
        DELETE FROM snapdex.roster WHERE kind = 'standby'
            AND name = (SELECT max(name) FROM snapdex.roster WHERE name ^@ ($1 || ' '))
        RETURNING name
    )
    UPDATE snapdex.installation SET standbys = greatest(standbys - 1, 0) FROM promoted";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    /// A server that has answered. It must answer each roll call, as a standby of this primary.
    Standby,
    /// A host that the connection string or a standby names. It is explained once it has answered.
    Host,
    /// A WAL sender. It is explained by the receiver at its other end, and stays so if that dies first.
    Sender,
    /// A WAL receiver that has explained a sender, and so can explain no other.
    Receiver,
    /// A physical slot. It is explained once its user has been seen.
    Slot,
    /// A host that is or was the primary. It could rejoin and be promoted while no connector watches,
    /// so it may be silent only during one [watch](Survey::watch): the first after its deposition, or
    /// the one in which it last answered. That is its description.
    Primary,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Trace {
    kind: Kind,
    name: String,
    description: String,
    is_explained: bool,
}

#[derive(Clone)]
pub struct Roster {
    traces: BTreeMap<(Kind, String), Trace>,
    /// How many standbys there are at least. The first release recorded nothing else.
    count: usize,
    /// The traces in the last survey. Of the standbys, it has only those that follow the primary.
    present: Vec<(Kind, String)>,
    /// A former primary that did not answer it.
    silent_primary: Option<String>,
}

impl Roster {
    pub async fn read(session: &Session) -> Result<Roster> {
        let row = session.query_typed_one(READ, &[]).await?;
        let traces = serde_json::from_str::<Vec<Trace>>(row.get(1))?.into_iter();
        let traces = traces.map(|it| ((it.kind, it.name.clone()), it)).collect();
        Ok(Roster {
            traces,
            count: row.get::<_, i32>(0) as usize,
            present: Vec::new(),
            silent_primary: None,
        })
    }

    /// Writes only what differs from `recorded`, so that it undoes no operator's change.
    pub async fn save(&self, session: &Session, recorded: &Roster) -> Result<()> {
        if self.traces == recorded.traces {
            return Ok(());
        }
        let gone = recorded.traces.iter().filter(|(key, _)| !self.traces.contains_key(key));
        let gone = serde_json::to_string(&Vec::from_iter(gone.map(|(_, it)| it)))?;
        let new = self.traces.iter().filter(|&(key, it)| recorded.traces.get(key) != Some(it));
        let new = serde_json::to_string(&Vec::from_iter(new.map(|(_, it)| it)))?;
        // `snapdex.forget_standbys` locks that row first too.
        session.batch_execute("BEGIN; SELECT FROM snapdex.installation FOR UPDATE").await?;
        session.execute(SAVE, &[&gone, &new]).await?;
        Ok(session.batch_execute(COUNT_AND_COMMIT).await?)
    }

    /// Forgets the standby with this mark, which has become the primary.
    pub async fn forget_promoted(session: &Session, mark: &str) -> Result<()> {
        session.execute(FORGET_PROMOTED, &[&mark]).await?;
        Ok(())
    }

    pub fn updated(&self, survey: &Survey) -> Roster {
        let Survey { primary, named, others, .. } = survey;
        let mut next = Roster { present: Vec::new(), ..self.clone() };
        for (address, has_answered) in named {
            next.note(Kind::Host, address.clone(), address).is_explained |= has_answered;
        }
        next.note_primaries(survey);
        for (at, (server, _)) in others.iter().enumerate() {
            // A copy of a standby's folder has its mark.
            let copies = others[..at].iter().filter(|(it, _)| it.mark == server.mark).count();
            next.note(Kind::Standby, format!("{} {copies}", server.mark), &server.address);
            if !server.is_standby || server.timeline > primary.timeline {
                next.present.pop();
            }
        }
        let servers = || others.iter().map(|(server, _)| server).chain([primary]);
        for server in servers() {
            for slot in &server.slots {
                let is_used = servers().any(|it| it.used_slots.contains(slot));
                next.note(Kind::Slot, slot.clone(), slot).is_explained |= is_used;
            }
            next.pair(senders(server).collect(), receivers(survey, Some(&server.run)));
        }
        // A standby may stream by an address that we cannot reach. Once an operator has said that no
        // unknown server is there, it is one of these.
        if next.traces.values().all(|it| it.kind != Kind::Host || it.is_explained) {
            next.pair(servers().flat_map(senders).collect(), receivers(survey, None));
        }
        if next.doubt(&[]).is_none() {
            next.traces.retain(|key, it| it.kind == Kind::Host || next.present.contains(key));
        }
        next
    }

    fn note_primaries(&mut self, Survey { primary_address, named, watch, .. }: &Survey) {
        for (address, has_answered) in named {
            let key = (Kind::Primary, address.clone());
            if let Some(former) = self.traces.get_mut(&key) {
                if *has_answered || former.description.is_empty() {
                    former.description.clone_from(watch);
                }
                former.is_explained = former.description == *watch;
                self.present.push(key);
                if !has_answered {
                    self.silent_primary = Some(address.clone());
                }
            }
        }
        let primary = self.note(Kind::Primary, primary_address.clone(), "");
        primary.description.clear();
        primary.is_explained = true;
    }

    fn note(&mut self, kind: Kind, name: String, description: &str) -> &mut Trace {
        let key = (kind, name.clone());
        self.present.push(key.clone());
        let new = Trace { kind, name, description: description.into(), is_explained: false };
        self.traces.entry(key).or_insert(new)
    }

    /// Notes the ends of some connections. Nothing says which receiver is whose, so the new
    /// senders are explained only if there are just as many new receivers.
    fn pair(&mut self, senders: Vec<(String, &String)>, receivers: Vec<(String, &String)>) {
        let [senders, receivers] =
            [(Kind::Sender, senders), (Kind::Receiver, receivers)].map(|(kind, mut ends)| {
                ends.retain(|(name, description)| {
                    !self.note(kind, name.clone(), description).is_explained
                });
                Vec::from_iter(ends.into_iter().map(|(name, _)| (kind, name)))
            });
        if senders.len() == receivers.len() {
            for key in senders.into_iter().chain(receivers) {
                self.traces.entry(key).and_modify(|it| it.is_explained = true);
            }
        }
    }

    /// The senders whose standbys the connector has not been able to ask.
    fn strangers(&self) -> impl Iterator<Item = &(Kind, String)> {
        let strangers =
            self.traces.iter().filter(|(_, it)| it.kind == Kind::Sender && !it.is_explained);
        strangers.map(|(key, _)| key)
    }

    pub fn former_primary_warning(&self) -> Option<String> {
        Some(format!(
            "the former primary {} is silent, so searches need a token once the connector has \
             reconnected; if it will not be promoted, call snapdex.forget_standbys()",
            self.silent_primary.as_ref()?
        ))
    }

    pub fn has_new_stranger(&self, earlier: &Roster) -> bool {
        self.strangers().any(|key| !earlier.traces.contains_key(key))
    }

    /// Why a standby may have been promoted, and what to do. `failures` are those of the silent hosts.
    pub fn doubt(&self, failures: &[String]) -> Option<String> {
        let doubt_of = |(key, trace): (&(Kind, String), &Trace)| {
            let Trace { description, .. } = trace;
            Some(match trace.kind {
                Kind::Standby if !self.present.contains(key) => {
                    format!(
                        "the standby {description} is silent, or no longer follows this primary"
                    )
                }
                Kind::Standby | Kind::Receiver => return None,
                _ if trace.is_explained => return None,
                // It has been taken out of the connection string.
                Kind::Primary if !self.present.contains(key) => return None,
                Kind::Primary => format!(
                    "the former primary {} is silent, and may have rejoined while no connector ran",
                    trace.name
                ),
                Kind::Sender => format!("the connector cannot ask the standby {description}"),
                Kind::Slot => format!("the standby of the slot {description} has not been seen"),
                Kind::Host => format!(
                    "the host {description} has never answered, and must be forgotten if it is no further server"
                ),
            })
        };
        let present = self.present.iter().filter(|(kind, _)| *kind == Kind::Standby).count();
        let too_few = || {
            (present < self.count)
                .then(|| format!("only {present} of {} standbys answer", self.count))
        };
        let doubt = self.traces.iter().find_map(doubt_of).or_else(too_few)?;
        let failures = String::from_iter(failures.iter().map(|it| format!(". {it}")));
        Some(format!(
            "a standby may have been promoted: {doubt}. Name every server in the connector's \
             --database, and grant its role pg_monitor. After removing or replacing a standby, call \
             snapdex.forget_standbys(){failures}"
        ))
    }
}

/// The name and the description of each of a server's senders.
fn senders(server: &Report) -> impl Iterator<Item = (String, &String)> {
    server.senders.iter().map(|(pid, client)| (format!("{pid} {}", server.run), client))
}

/// The same of the receivers that stream from this run, or from an unknown one.
fn receivers<'a>(survey: &'a Survey, upstream: Option<&String>) -> Vec<(String, &'a String)> {
    let clients = survey.others.iter().filter(|(_, it)| it.as_ref() == upstream);
    let receiver = |(it, _): &'a (Report, _)| {
        Some((format!("{} {}", it.receiver.as_ref()?.pid, it.run), &it.address))
    };
    clients.filter_map(receiver).collect()
}
