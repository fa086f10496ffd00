//! Serving one backend.
//!
//! Its requests are taken in order, so a search or a commit follows all the changes before it. When
//! the socket closes, for whatever reason, its tokens are closed and then its writer aborts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use snapdex_link::{BackfillSender, Index, Link, Token};
use snapdex_mvcc::{Command, Commit, Generation, RolledBackCommands, Snapshot};
use snapdex_schema::{Error, ErrorKind, IndexDefinition, Result};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use super::Relay;
use super::clerk::Clerk;
use super::frames::Frames;
use super::generations::{Base, Build};
use super::holds::{Hold, Holder};
use super::writer::{self, Writer};
use crate::catalogue::Origin;
use crate::note::Note;
use crate::pg::{Backend, DatabaseId, TableId};
use crate::shape::Shape;
use crate::wire::{self, Call, Capture, Request, Target, View};
use crate::xid::{PgSnapshot, Xid};

const MAX_TOKENS: usize = 10_000;
/// A transaction gets this many even when others have used up the memory for tokens.
const GUARANTEED_TOKENS: usize = 16;

struct Session {
    relay: Arc<Relay>,
    pid: i32,
    /// Its tokens, each with the first command that it does not see.
    tokens: Vec<(Command, Token)>,
    xid: Xid,
    /// Its writer, once that has changed something; or why a change could not be passed on.
    writer: Result<Option<Writer>>,
    /// The build whose base it is sending, or why that failed.
    base: Result<Option<(Index, BackfillSender)>>,
}

pub async fn serve(relay: Arc<Relay>, socket: UnixStream) {
    let (requests, mut replies) = socket.into_split();
    let mut requests = Frames::new(requests);
    let pid = match requests.next().await {
        Ok(Some(Request::Hello { incarnation, pid }))
            if incarnation == relay.incarnation_start.incarnation =>
        {
            pid
        }
        _ => return,
    };
    let mut session =
        Session { relay, pid, tokens: Vec::new(), xid: Xid(0), writer: Ok(None), base: Ok(None) };
    // A backend that has given a call up may write instead of reading, so we never only write.
    let mut unsent = VecDeque::new();
    let mut overtaking = None;
    loop {
        let next = match overtaking.take() {
            Some(next) => next,
            None => tokio::select! {
                biased;
                Ok(count) = replies.write(unsent.as_slices().0), if !unsent.is_empty() => {
                    unsent.drain(..count);
                    if unsent.is_empty() {
                        unsent.shrink_to_fit();
                    }
                    continue;
                }
                next = requests.next() => next,
            },
        };
        match next {
            Ok(Some(Request::Call(number, call))) => tokio::select! {
                biased;
                reply = session.answer(number, call) => {
                    if unsent.is_empty() { unsent = reply.into() } else { unsent.extend(reply) }
                }
                next = requests.next() => overtaking = Some(next),
            },
            Ok(Some(request)) => session.take(request).await,
            Ok(None) | Err(_) => return,
        }
    }
}

impl Session {
    async fn take(&mut self, request: Request) {
        match request {
            Request::Begin(xid) => (self.xid, self.writer) = (xid, Ok(None)),
            Request::Change(generation, command, change) => {
                let (Ok(writer), Some(link)) = (&mut self.writer, self.relay.link.get()) else {
                    return;
                };
                let writer = writer.get_or_insert_with(|| Writer::new(link, self.xid));
                if let Err(error) = writer.send(generation, command, change).await {
                    self.release(None);
                    self.writer = Err(error);
                }
            }
            Request::Base(routing, row) => {
                if let Ok(Some((_, base))) = &mut self.base
                    && let Err(error) = base.send(&routing, row).await
                {
                    self.base = Err(error);
                }
            }
            Request::RolledBack(from) => {
                self.release(Some(from));
                self.base = Ok(None);
            }
            Request::Release => self.release(None),
            Request::Abort => {
                self.release(None);
                (self.writer, self.base) = (Ok(None), Ok(None));
            }
            Request::Hello { .. } | Request::Call(..) => {}
        }
    }

    /// The reply's frame.
    async fn answer(&mut self, number: u64, call: Call) -> Vec<u8> {
        match call {
            Call::Captures(table) => {
                let captures = self.relay.ask(move |clerk| clerk.generations.captures(table));
                frame(number, Ok(captures.await))
            }
            Call::Check => frame(number, self.check()),
            Call::Prepare(rolled_back) => frame(number, self.prepare(rolled_back).await),
            Call::Resume(xid) => frame(number, writer::resume(&self.relay, xid).await),
            Call::Search { target, view, body } => {
                let answer = self.search(number, target, view, body.into()).await;
                answer.unwrap_or_else(|error| frame::<String>(number, Err(error)))
            }
            Call::Export { view, own_indexes, own_drops } => {
                let holder = Holder::Transaction { pid: self.pid, own_indexes, own_drops };
                frame(number, self.export(view, holder).await)
            }
            Call::Import(token, backend) => frame(number, self.import(token, backend).await),
            Call::Register(seen, backend) => {
                let register = move |clerk: &mut Clerk| clerk.place_for(&seen, Some(backend));
                frame(number, self.relay.ask(register).await.map(drop))
            }
            Call::Close { tokens, builds } => {
                close(&self.relay, tokens, builds).await;
                frame(number, Ok(()))
            }
            Call::Create { table, definition, shape, is_superuser } => {
                frame(number, self.create(table, definition, shape, is_superuser).await)
            }
            Call::CompleteBase(scanned) => frame(number, self.complete_backfill(scanned).await),
        }
    }

    fn check(&self) -> Result<()> {
        self.writer.as_ref().and(self.base.as_ref()).map(|_| ()).map_err(Error::clone)
    }

    async fn prepare(&mut self, rolled_back: RolledBackCommands) -> Result<Option<Commit>> {
        match std::mem::replace(&mut self.writer, Ok(None))? {
            Some(writer) => writer.prepare(&self.relay, rolled_back).await,
            None => Ok(None),
        }
    }

    /// Works out, in the clerk's round, the snapshot at which the cluster shows what `view` sees.
    fn locate(&self, view: &View) -> Result<impl FnOnce(&mut Clerk) -> Result<Snapshot> + use<>> {
        let View { seen, only_of, instead, command, hidden } = view.clone();
        let writer = self.writer.as_ref().map_err(Error::clone)?.as_ref();
        let own = writer.and_then(|writer| writer.own(command, hidden));
        Ok(move |clerk: &mut Clerk| {
            let placed = instead.map_or_else(|| clerk.place_for(&seen, only_of), Ok)?;
            Ok(Snapshot { own, ..placed })
        })
    }

    /// Returns the frame of the answer to call `number`. If a rebuild takes over meanwhile, the search
    /// starts again on the new generation.
    async fn search(
        &self,
        number: u64,
        target: Target,
        view: View,
        body: Arc<str>,
    ) -> Result<Vec<u8>> {
        let mut lost = None;
        let mut has_doubted = false;
        loop {
            let locate = self.locate(&view)?;
            let target = target.clone();
            let seen = view.seen.clone();
            let found = self.relay.grant(move |clerk| {
                let snapshot = locate(clerk)?;
                match target {
                    Target::Committed(table, name) => {
                        Ok((clerk.generations.serving(table, &name, &seen)?, snapshot))
                    }
                    Target::Own(generation) => Ok((generation, snapshot)),
                }
            });
            let (generation, snapshot) = match found.await {
                Err(error) if error.kind == ErrorKind::NoIndex && !has_doubted => {
                    self.relay.ask(Clerk::doubt_catalogue).await;
                    has_doubted = true;
                    continue;
                }
                found => found?,
            };
            if lost == Some(generation) {
                return Err(ErrorKind::Unavailable
                    .because("the nodes have lost this index; run `snapdex rebuild`"));
            }
            let link = self.link()?.clone();
            let body = body.clone();
            let searching = async move {
                Ok::<_, Error>(frame(number, Ok(link.search(generation, snapshot, &body).await?)))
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

    async fn export(&mut self, view: View, holder: Holder) -> Result<Token> {
        let locate = self.locate(&view)?;
        let token = self.new_token(view.command)?;
        let is_guaranteed = self.tokens.len() <= GUARANTEED_TOKENS;
        let hold = move |clerk: &mut Clerk| {
            if !is_guaranteed {
                clerk.holds.expect_room()?;
            }
            let placed = locate(clerk)?;
            clerk.holds.add(token, view.seen, placed, holder);
            Ok(token)
        };
        self.relay.ask(hold).await.inspect_err(|_| _ = self.tokens.pop())
    }

    /// A token's snapshot, and the pid of the backend that keeps `VACUUM` away from it, if any does.
    async fn import(
        &mut self,
        theirs: String,
        backend: Backend,
    ) -> Result<(PgSnapshot, Option<i32>)> {
        let ours = self.new_token(Command(0))?;
        let import = move |clerk: &mut Clerk| {
            let Hold { seen, placed, holder, .. } = clerk.holds.find(&theirs, Duration::ZERO)?;
            let seen = seen.clone();
            let placed = Snapshot { own: None, ..placed.clone() };
            clerk.backends.register(backend, &seen, &placed);
            if let Holder::Transaction { pid, .. } = holder {
                return Ok((seen, Some(*pid)));
            }
            // The pin could be released before the importer has set its own `xmin`.
            clerk.holds.add(ours, seen.clone(), placed, Holder::Importer { pid: backend.pid });
            Ok((seen, None))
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

    /// Closes its tokens that include `from` or a later command; with none, all. The backend has
    /// seen to those that it knows of, if it could.
    fn release(&mut self, from: Option<Command>) {
        let closed = self.tokens.extract_if(.., |(unseen, _)| Some(*unseen) > from);
        let closed: Vec<_> = closed.map(|(_, token)| token).collect();
        if !closed.is_empty() {
            drop(close(&self.relay, closed, Vec::new()));
        }
    }

    async fn create(
        &mut self,
        table: TableId,
        definition: IndexDefinition,
        shape: Shape,
        is_superuser: bool,
    ) -> Result<(Generation, Origin)> {
        let link = self.relay.ask(move |clerk| clerk.adopt(is_superuser)).await?;
        let name = definition.name.clone();
        let index = link.create_generation(definition).await?;
        let generation = index.generation();
        self.base = Ok(Some((index.clone(), index.backfill_sender())));
        let builder = self.xid;
        let capture = Capture { generation, shape };
        let begin = move |clerk: &mut Clerk| {
            let base = Base::After(clerk.settled());
            let begun = clerk.generations.begin(Build { builder, table, name, capture, base });
            begun.inspect_err(|_| clerk.drop_generations(&[generation]))?;
            clerk.note(&Note::CaptureStarted(generation, DatabaseId::current()));
            clerk.relay.shared.captures_changed();
            Ok((generation, clerk.log.chronicle.origin))
        };
        self.relay.ask(begin).await
    }

    async fn complete_backfill(&mut self, scanned: PgSnapshot) -> Result<Snapshot> {
        let Some((index, base)) = std::mem::replace(&mut self.base, Ok(None))? else {
            return Err(ErrorKind::Invalid.because("no build has begun"));
        };
        base.finish().await?;
        let generation = index.generation();
        let place = move |clerk: &mut Clerk| {
            let placed = clerk.history.place_base(&scanned, &clerk.present);
            placed.inspect(|placed| clerk.generations.place_base(generation, placed.span()))
        };
        let snapshot = self.relay.ask(place).await?;
        index.complete_backfill(&snapshot).await.map(|()| snapshot)
    }

    fn link(&self) -> Result<&Link> {
        self.relay.link.get().ok_or_else(|| ErrorKind::NoIndex.because("there are no indexes"))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release(None);
    }
}

/// It takes effect whether or not it is waited for, and before any job that is asked later.
fn close(
    relay: &Relay,
    tokens: Vec<Token>,
    builds: Vec<Generation>,
) -> impl Future<Output = ()> + use<> {
    relay.ask(move |clerk| {
        tokens.into_iter().for_each(|token| clerk.holds.close(token));
        builds.iter().for_each(|&generation| clerk.generations.abandon(generation));
        clerk.drop_generations(&builds);
    })
}

fn frame<T: Serialize>(number: u64, reply: Result<T>) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode(&(number, reply), &mut frame);
    frame
}
