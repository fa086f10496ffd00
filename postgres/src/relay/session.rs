//! Serving one backend.
//!
//! Its requests are taken in order, so a search or a commit follows all the changes before it. When
//! the socket closes, for whatever reason, its tokens are closed and then its writer aborts.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde::Serialize;
use snapdex_link::{Database, Index, Link, RewindAllowance, Token};
use snapdex_mvcc::{Command, Commit, Generation, RolledBackCommands, Snapshot};
use snapdex_relay::held_snapshots::{HeldSnapshot, SnapshotOwner};
use snapdex_relay::key_table::merge_rows;
use snapdex_schema::{Error, ErrorKind, IndexDefinition, Result, TextOrder};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Relay;
use super::catalogues::CatalogueRows;
use super::frame_reader::FrameReader;
use super::generations::{BackfillSnapshot, BuildStage, PendingBuild};
use super::main_thread::MainThread;
use super::memory::UnsentReplies;
use super::writer::{self, Writer};
use crate::catalogue::FeedId;
use crate::index_projection::IndexProjection;
use crate::pg::transaction::RoleId;
use crate::pg::{BackendTransaction, DatabaseId, ServerTable, TableId};
use crate::waiver::Waiver;
use crate::wal_record::{Capture, WalRecord};
use crate::wire::{self, Call, Change, Request, SearchTarget, StatementSnapshot};
use crate::xid::{PgSnapshot, Xid};

const MAX_TOKENS: usize = 10_000;
/// A transaction gets this many even when others have used up the memory for tokens.
const GUARANTEED_TOKENS: usize = 16;
/// A backend that is paused does not read its response. If it is silent for this long with more than
/// this left to read, it is disconnected, so that others can have that memory.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_UNREAD_BYTES: usize = 1 << 20;

struct RelaySession {
    relay: Arc<Relay>,
    database: DatabaseId,
    /// The rows that a catalogue reader has sent so far.
    catalogue: CatalogueRows,
    /// Its tokens, each with the first command that it does not see.
    tokens: Vec<(Command, Token)>,
    xid: Xid,
    /// The last of its transactions that began a build.
    builder: Option<Xid>,
    /// Its writer, once that has changed something; or why it has been given up.
    writer: Result<Option<Writer>>,
    /// The first command of which the writer lacks a change, and why. It takes no more changes, and can
    /// neither search nor commit, until that command has been rolled back.
    refusal: Option<(Command, Error)>,
    /// The build whose backfill it is sending, or why that failed.
    backfill: Result<Option<Index>>,
}

pub async fn serve(relay: Arc<Relay>, socket: UnixStream) {
    let (requests, mut replies) = socket.into_split();
    let mut requests = FrameReader::new(requests);
    let Ok(Some(Request::Hello { incarnation, database })) = requests.next().await else { return };
    if incarnation.number() != relay.incarnation().number() {
        return;
    }
    let mut session = RelaySession {
        relay,
        database,
        catalogue: CatalogueRows::new(),
        tokens: Vec::new(),
        xid: Xid(0),
        builder: None,
        writer: Ok(None),
        refusal: None,
        backfill: Ok(None),
    };
    // A backend that has given a call up may write instead of reading, so we never only write.
    let mut unsent = UnsentReplies::new(&session.relay.unsent_replies);
    let mut overtaking = None;
    loop {
        let next = match overtaking.take() {
            Some(next) => next,
            None => tokio::select! {
                biased;
                Ok(count) = replies.write(unsent.front()), if !unsent.front().is_empty() => {
                    unsent.mark_sent(count);
                    continue;
                }
                next = requests.next() => next,
                () = sleep(UNREAD_TIMEOUT), if unsent.size_bytes() > MAX_UNREAD_BYTES => return,
            },
        };
        unsent.give_up();
        match next {
            Ok(Some(Request::Call(number, call))) => tokio::select! {
                biased;
                reply = session.answer(number, *call) => {
                    if let Err(refusal) = unsent.push(reply) {
                        unsent.push_uncharged(frame::<()>(number, Err(refusal)));
                    }
                }
                next = requests.next() => overtaking = Some(next),
            },
            Ok(Some(request)) => session.take(request).await,
            Ok(None) | Err(_) => return,
        }
    }
}

impl RelaySession {
    async fn take(&mut self, request: Request) {
        match request {
            Request::Begin(xid) => (self.xid, self.writer, self.refusal) = (xid, Ok(None), None),
            Request::Change(generation, command, change) => {
                self.send(generation, command, change).await
            }
            Request::Backfill(chunk) => {
                if let Ok(Some(index)) = &self.backfill
                    && let Err(error) = chunk.send(index).await
                {
                    self.backfill = Err(error);
                }
            }
            Request::BackfillProgress(progress) => {
                self.backfill.iter().flatten().for_each(|index| index.record_progress(progress));
            }
            Request::CatalogueRow(row) => _ = self.catalogue.insert(row.table, *row),
            Request::RolledBack(from) => {
                self.release(Some(from));
                self.refusal.take_if(|(first, _)| from <= *first);
                self.abandon_backfill();
            }
            Request::Release => self.release(None),
            Request::Abort => {
                self.release(None);
                self.abandon_backfill();
                self.writer = Ok(None);
                self.refusal = None;
            }
            Request::Hello { .. } | Request::GiveUp | Request::Call(..) => {}
        }
    }

    async fn send(&mut self, generation: Generation, command: Command, change: Change) {
        if let Some((first, _)) = &mut self.refusal {
            *first = command.min(*first);
            return;
        }
        let (Ok(writer), Some(link)) = (&mut self.writer, self.relay.link.get()) else { return };
        let writer = writer.get_or_insert_with(|| Writer::new(link, self.xid));
        match writer.send(generation, command, change).await {
            Ok(()) => {}
            // Its memory is freed at once, or the writers that it competes with would fail too.
            Err(error) if writer.is_over_budget() && self.tokens.is_empty() => {
                self.writer = Err(error)
            }
            Err(error) => self.refusal = Some((command, error)),
        }
    }

    /// The writer, if any. It fails if that lacks a change which has not been rolled back.
    fn complete_writer(&self) -> Result<Option<&Writer>> {
        match (&self.refusal, &self.writer) {
            (Some((_, error)), _) | (None, Err(error)) => Err(error.clone()),
            (None, Ok(writer)) => Ok(writer.as_ref()),
        }
    }

    /// The reply's frame.
    async fn answer(&mut self, number: u64, call: Call) -> Vec<u8> {
        let database = self.database;
        match call {
            Call::Captures(table) => {
                let table = ServerTable { database, table };
                let captures = self
                    .relay
                    .ask_after_readers(move |it| it.generations.captures_with_views(table));
                frame(number, Ok(captures.await))
            }
            Call::Allowance => frame(number, self.link().map(Link::rewind_allowance)),
            Call::Check => frame(number, self.check()),
            Call::Prepare(rolled_back, timeout) => {
                frame(number, self.prepare(rolled_back, timeout).await)
            }
            Call::Resume(xid) => frame(number, writer::resume(&self.relay, xid).await),
            Call::Search { target, text_order, view, body } => {
                let answer = self.search(number, target, text_order, view, body.into()).await;
                answer.unwrap_or_else(|error| frame::<()>(number, Err(error)))
            }
            Call::SearchOnStandby(_) => {
                frame::<()>(number, Err(ErrorKind::Unavailable.because("this is no standby")))
            }
            Call::Export { view, backend, role, own_indexes, own_drops } => {
                let holder = SnapshotOwner::Transaction { backend, role, own_indexes, own_drops };
                frame(number, self.export(view, role, holder).await)
            }
            Call::Import(token, backend) => frame(number, self.import(token, backend).await),
            Call::Register(pg_snapshot, backend) => {
                let register = move |main_thread: &mut MainThread| {
                    main_thread.map_backend_snapshot(&pg_snapshot, Some(backend))
                };
                frame(number, self.relay.ask(register).await.map(drop))
            }
            Call::Close { tokens, builds } => {
                close(&self.relay, tokens, builds).await;
                frame(number, Ok(()))
            }
            Call::Create { table, definition, projection, owner, owned, is_superuser } => {
                let created =
                    self.create(table, definition, projection, owner, owned, is_superuser);
                frame(number, created.await)
            }
            Call::CompleteBackfill(scanned) => frame(number, self.complete_backfill(scanned).await),
            Call::AwaitReady(generation, is_served_meanwhile, most) => {
                frame(number, self.await_ready(generation, is_served_meanwhile, most).await)
            }
            Call::CompleteCatalogue { snapshot, committing, lacks_marks } => {
                let rows = std::mem::take(&mut self.catalogue);
                let complete = move |main_thread: &mut MainThread| {
                    main_thread.catalogues.complete(database, rows, &snapshot, committing);
                    main_thread.unmarked_indexes.record(database, lacks_marks);
                    main_thread.refresh_generations();
                    Ok(())
                };
                frame(number, self.relay.ask(complete).await)
            }
            Call::Suspend(table, waiver) => frame(number, self.suspend(table, waiver).await),
            Call::AdmitReplicas { generation, replicas, owned } => {
                frame(number, self.admit_replicas(generation, replicas, owned).await)
            }
            Call::ConfirmEpoch { writer, is_restoring } => {
                self.relay.confirmed_writers.lock().extend(writer);
                frame(number, self.relay.confirm_epoch(is_restoring).await)
            }
            Call::MayHaveStaleIndex => {
                let asking =
                    self.relay.ask_after_readers(move |it| it.may_have_stale_index(database));
                frame(number, Ok(asking.await))
            }
            Call::MergeKeys(rows) => {
                frame(number, Ok(merge_rows(&rows, self.relay.claimant.discovery())))
            }
            Call::CompleteKeys { has_table } => {
                self.relay.ask(move |it| it.key_tables.complete(database, has_table)).await;
                frame(number, Ok(()))
            }
            Call::DatabaseWithIndex(name) => {
                let find = move |main_thread: &mut MainThread| {
                    let other = main_thread
                        .generations
                        .other_database_with(&name, database)
                        .or_else(|| main_thread.catalogues.other_with_alias(&name, database))?;
                    Some(main_thread.catalogues.get(other)?.database.name.clone())
                };
                frame(number, Ok(self.relay.ask_after_readers(find).await))
            }
        }
    }

    async fn suspend(&self, table: TableId, waiver: Option<Waiver>) -> Result<()> {
        // A server that has been deposed must go on refusing writes.
        if let Some(refusal) = self.relay.link.get().and_then(Link::refusal) {
            return Err(refusal);
        }
        let table = ServerTable { database: self.database, table };
        for capture in self.relay.ask_after_readers(move |it| it.generations.captures(table)).await
        {
            self.relay.fail_build(capture.generation).await;
            self.relay.mark_stale(capture.generation).await;
        }
        let waive = move |it: &mut MainThread| {
            let earlier = *it.relay.waiver.borrow();
            it.relay.is_map_silent.fetch_or(waiver.is_some(), SeqCst);
            it.set_waiver(waiver.max(earlier))
        };
        let saved = self.relay.ask(waive).await;
        saved.map_err(|error| ErrorKind::Unavailable.because(error.to_string()))
    }

    fn check(&self) -> Result<()> {
        self.complete_writer()?;
        self.backfill.as_ref().map(|_| ()).map_err(Error::clone)
    }

    async fn prepare(
        &mut self,
        rolled_back: RolledBackCommands,
        timeout: Duration,
    ) -> Result<Option<Commit>> {
        if let Some(builder) = self.builder.filter(|&builder| builder == self.xid) {
            self.relay
                .ask(move |main_thread| main_thread.generations.begin_commit(builder))
                .await?;
        }
        self.complete_writer()?;
        match std::mem::replace(&mut self.writer, Ok(None))? {
            Some(mut writer) => {
                writer.commit_within(timeout);
                writer.prepare(&self.relay, rolled_back).await
            }
            None => Ok(None),
        }
    }

    /// Works out, in the main thread's round, the snapshot at which the cluster shows what `view`
    /// sees.
    fn locate(
        &self,
        view: &StatementSnapshot,
    ) -> Result<impl FnOnce(&mut MainThread) -> Result<Snapshot> + use<>> {
        let StatementSnapshot { pg_snapshot, only_snapshot_of, instead, command, hidden, rewinds } =
            view.clone();
        let writer = self.complete_writer()?;
        let own = writer.and_then(|writer| writer.own(command, hidden, rewinds));
        let builder = self.builder;
        Ok(move |main_thread: &mut MainThread| {
            builder.map_or(Ok(()), |it| main_thread.generations.expect_no_failed_build(it))?;
            let feed_snapshot = instead.map_or_else(
                || main_thread.map_backend_snapshot(&pg_snapshot, only_snapshot_of),
                Ok,
            )?;
            Ok(Snapshot { own, ..feed_snapshot })
        })
    }

    /// Returns the frame of the answer to call `number`. If a rebuild takes over meanwhile, the
    /// search starts again on the new generation.
    async fn search(
        &self,
        number: u64,
        target: SearchTarget,
        text_order: TextOrder,
        view: StatementSnapshot,
        body: Arc<str>,
    ) -> Result<Vec<u8>> {
        let mut lost = None;
        loop {
            let locate = self.locate(&view)?;
            let target = target.clone();
            let pg_snapshot = view.pg_snapshot.clone();
            let database = self.database;
            let found = self.relay.grant(Some(database), move |main_thread| {
                let snapshot = locate(main_thread)?;
                match target {
                    SearchTarget::Committed(table, name, new_mapping) => {
                        let generations = &main_thread.generations;
                        let table = ServerTable { database, table };
                        let generation =
                            generations.serving(table, &name, &pg_snapshot, new_mapping)?;
                        Ok((generation, main_thread.catalogues.index_name(table), snapshot))
                    }
                    SearchTarget::Own(generation) => Ok((generation, None, snapshot)),
                }
            });
            let (generation, index, snapshot) = found.await?;
            if lost == Some(generation) {
                return Err(ErrorKind::Unavailable
                    .because("the nodes have lost this index; run `snapdex rebuild`"));
            }
            let link = self.link()?.clone();
            let body = body.clone();
            let text_order = text_order.clone();
            let searching = async move {
                let response = link.search(index, generation, text_order, snapshot, &body).await?;
                Ok::<_, Error>(frame(number, Ok((generation, response))))
            };
            // The set cancels the search if the backend gives the call up.
            let mut tasks = JoinSet::new();
            tasks.spawn_on(searching, &self.relay.search_runtime);
            match tasks.join_all().await.remove(0) {
                Err(error) if error.kind == ErrorKind::NoIndex => lost = Some(generation),
                outcome => return outcome,
            }
        }
    }

    async fn export(
        &mut self,
        view: StatementSnapshot,
        role: RoleId,
        holder: SnapshotOwner,
    ) -> Result<Token> {
        let locate = self.locate(&view)?;
        let token = self.new_token(view.command)?;
        let is_guaranteed = self.tokens.len() <= GUARANTEED_TOKENS;
        let hold = move |main_thread: &mut MainThread| {
            if !is_guaranteed {
                main_thread.holds.expect_room(role)?;
            }
            let feed_snapshot = locate(main_thread)?;
            main_thread
                .catalogues
                .earlier_changes
                .expect_seen(&view.pg_snapshot, &main_thread.latest)?;
            main_thread.holds.add(token, view.pg_snapshot, feed_snapshot, holder);
            Ok(token)
        };
        self.relay.ask(hold).await.inspect_err(|_| _ = self.tokens.pop())
    }

    /// A token's snapshot, and the pid of the backend that keeps `VACUUM` away from it, if any
    /// does.
    async fn import(
        &mut self,
        theirs: String,
        backend: BackendTransaction,
    ) -> Result<(PgSnapshot, Option<i32>)> {
        let ours = self.new_token(Command(0))?;
        let import = move |main_thread: &mut MainThread| {
            let HeldSnapshot { pg_snapshot, feed_snapshot, holder, .. } =
                main_thread.holds.find(&theirs, Duration::ZERO)?;
            let pg_snapshot = pg_snapshot.clone();
            let feed_snapshot = Snapshot { own: None, ..feed_snapshot.clone() };
            main_thread.backends.register(backend, &pg_snapshot, &feed_snapshot);
            if let SnapshotOwner::Transaction { backend: exporter, .. } = holder {
                return Ok((pg_snapshot, Some(exporter.pid)));
            }
            // The pin could be released before the importer has set its own `xmin`.
            main_thread.holds.add(
                ours,
                pg_snapshot.clone(),
                feed_snapshot,
                SnapshotOwner::Importer { pid: backend.pid },
            );
            Ok((pg_snapshot, None))
        };
        self.relay.ask(import).await
    }

    fn new_token(&mut self, command: Command) -> Result<Token> {
        if self.tokens.len() >= MAX_TOKENS {
            let reason = format!("a transaction may hold {MAX_TOKENS} snapshot tokens; end it");
            return Err(ErrorKind::Overloaded.because(reason));
        }
        Token::random().inspect(|&token| self.tokens.push((command, token)))
    }

    /// Closes the session's tokens that include `from` or a later command (all of them if `from` is
    /// `None`). The backend has normally closed them already.
    fn release(&mut self, from: Option<Command>) {
        let closed = self.tokens.extract_if(.., |(unseen, _)| Some(*unseen) > from);
        let closed: Vec<_> = closed.map(|(_, token)| token).collect();
        if !closed.is_empty() {
            drop(close(&self.relay, closed, Vec::new()));
        }
    }

    /// Abandons the build that is under way, whose generation the backend may not have learnt.
    fn abandon_backfill(&mut self) {
        if let Ok(Some(index)) = std::mem::replace(&mut self.backfill, Ok(None)) {
            drop(close(&self.relay, Vec::new(), vec![index.generation()]));
        }
    }

    async fn admit_replicas(
        &self,
        generation: Generation,
        replicas: u16,
        owned: Option<(RoleId, Vec<TableId>)>,
    ) -> Result<()> {
        let database = self.database;
        let names = move |main_thread: &mut MainThread| {
            owned.map(|(owner, tables)| main_thread.generations.names_of(owner, database, &tables))
        };
        let owned = self.relay.ask(names).await;
        let link = self.relay.ask(|it| it.link_for_build()).await?;
        // The build of a stale index asks for room itself.
        let Some(index) = link.index(generation) else { return Ok(()) };
        link.expect_room(index.definition(), replicas, owned.as_deref()).await
    }

    async fn create(
        &mut self,
        table: TableId,
        definition: IndexDefinition,
        projection: IndexProjection,
        owner: RoleId,
        owned: Vec<TableId>,
        is_superuser: bool,
    ) -> Result<(Generation, FeedId)> {
        let relay = self.relay.clone();
        let _alone = relay.creating.lock().await;
        let database = self.database;
        let look = move |main_thread: &mut MainThread| {
            (
                main_thread.link_for_build(),
                main_thread.generations.names_of(owner, database, &owned),
            )
        };
        let (link, owned) = relay.ask(look).await;
        let index = link?.create_generation(definition, (!is_superuser).then_some(&owned)).await?;
        let generation = index.generation();
        self.backfill = Ok(Some(index.clone()));
        let builder = *self.builder.insert(self.xid);
        let definition = index.definition().clone();
        let begin = move |main_thread: &mut MainThread| {
            let backfill = BackfillSnapshot::After {
                position: main_thread.settled(),
                xmin: main_thread.latest.xmin,
            };
            let capture = Capture { database, table, owner, builder, definition, projection };
            let build = PendingBuild::new(generation, &capture, backfill, BuildStage::Open);
            let begun = main_thread.generations.begin(build);
            begun.inspect_err(|_| main_thread.drop_generations(&[generation]))?;
            main_thread.write_record(&WalRecord::CaptureStarted(generation, capture));
            main_thread.relay.shared.captures_changed();
            Ok((generation, main_thread.log.wal_state.feed_id))
        };
        self.relay.ask(begin).await
    }

    async fn complete_backfill(
        &mut self,
        scanned: PgSnapshot,
    ) -> Result<(Snapshot, RewindAllowance)> {
        let Some(index) = std::mem::replace(&mut self.backfill, Ok(None))? else {
            return Err(ErrorKind::Invalid.because("no build has begun"));
        };
        let generation = index.generation();
        let map_snapshot = move |main_thread: &mut MainThread| {
            let feed_snapshot =
                main_thread.commit_order.backfill_snapshot(&scanned, &main_thread.latest);
            feed_snapshot.inspect(|feed_snapshot| {
                main_thread.generations.set_backfill_span(generation, feed_snapshot.span())
            })
        };
        let snapshot = self.relay.ask(map_snapshot).await?;
        index.complete_backfill(&snapshot).await?;
        let builder = self.xid;
        self.relay.ask(move |it| it.generations.expect_no_failed_build(builder)).await?;
        Ok((snapshot, self.link()?.rewind_allowance()))
    }

    async fn await_ready(
        &mut self,
        generation: Generation,
        is_served_meanwhile: bool,
        most: Duration,
    ) -> Result<bool> {
        if let Some(index) = self.link()?.index(generation) {
            let Ok(outcome) =
                tokio::time::timeout(most, index.await_ready(is_served_meanwhile)).await
            else {
                return Ok(false);
            };
            outcome?;
        }
        let builder = self.xid;
        self.relay.ask(move |it| it.generations.expect_no_failed_build(builder)).await?;
        Ok(true)
    }

    fn link(&self) -> Result<&Link> {
        self.relay.link.get().ok_or_else(|| ErrorKind::NoIndex.because("there are no indexes"))
    }
}

impl Drop for RelaySession {
    fn drop(&mut self) {
        self.release(None);
        self.abandon_backfill();
    }
}

/// Closes tokens and abandons builds. This happens even if the future is dropped, and before any
/// later job.
fn close(
    relay: &Relay,
    tokens: Vec<Token>,
    builds: Vec<Generation>,
) -> impl Future<Output = ()> + use<> {
    relay.ask(move |main_thread| {
        tokens.into_iter().for_each(|token| main_thread.holds.close(token));
        builds.iter().for_each(|&generation| main_thread.generations.abandon(generation));
        main_thread.drop_generations(&builds);
    })
}

fn frame<T: Serialize>(number: u64, reply: Result<T>) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode(&(number, reply), &mut frame);
    frame
}
