//! The memory that sessions hold, within one budget for all of them.
//!
//! Anything that a client can make large, and that lives while its session waits, owns a
//! [`MemoryCharge`]: a message, a plan, parameters, a sort's rows, and unread results.
//! What a session allocates within one time slice is charged as it goes, until the slice ends.
//! The host limits a transaction's changes separately.
//!
//! The budget rejects large reservations long before small ones, and a session's first mebibyte is
//! not charged to it at all. So hostile sessions cannot make an ordinary statement fail.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdex_runtime::memory::{AllocationMeter, MemoryBudget, Reservation};

use crate::error::{Result, SqlState};
use crate::value::Value;

const FREE_BYTES_PER_SESSION: usize = 1 << 20;
const CHARGE_STEP_BYTES: usize = 1 << 20;
const MAX_UNCHARGED_ROW_BYTES: usize = 64 << 10;

tokio::task_local! {
    static ACCOUNT: Arc<Mutex<SessionMemoryAccount>>;
}

/// The total memory that one session holds.
struct SessionMemoryAccount {
    held_bytes: usize,
    reservation: Reservation,
    /// Measures the time slice that is running, at whose start the session held `held_before_slice`.
    slice_meter: AllocationMeter,
    held_before_slice: usize,
    /// What it was last found to hold in all, in this time slice.
    measured_bytes: usize,
}

/// Memory that is charged to the current session until this is dropped.
#[derive(Default)]
pub(crate) struct MemoryCharge {
    account: Option<Arc<Mutex<SessionMemoryAccount>>>,
    bytes: usize,
}

/// Items that stay charged until the iterator is dropped.
pub(crate) struct MemoryChargedIterator<I> {
    items: I,
    _memory: MemoryCharge,
}

/// Runs a session, and charges what it holds to `budget`.
pub(crate) fn charge_to<F: Future>(
    budget: &MemoryBudget,
    session: F,
) -> impl Future<Output = F::Output> + use<F> {
    let account = Arc::new(Mutex::new(SessionMemoryAccount {
        held_bytes: 0,
        reservation: budget.empty_reservation(),
        slice_meter: AllocationMeter::start(),
        held_before_slice: 0,
        measured_bytes: 0,
    }));
    ACCOUNT.scope(account.clone(), async move {
        let mut session = pin!(session);
        poll_fn(|context| {
            account.lock().begin_slice();
            let poll = session.as_mut().poll(context);
            account.lock().end_slice();
            poll
        })
        .await
    })
}

/// Charges the current session, if there is one, for what its time slice has allocated so far.
pub(crate) fn charge_slice() -> Result<()> {
    ACCOUNT.try_with(|account| account.lock().measure()).unwrap_or(Ok(()))
}

/// What the current session holds.
pub(crate) fn held_bytes() -> usize {
    ACCOUNT.with(|account| account.lock().held_bytes)
}

impl SessionMemoryAccount {
    fn begin_slice(&mut self) {
        self.slice_meter = AllocationMeter::start();
        self.held_before_slice = self.held_bytes;
    }

    fn measure(&mut self) -> Result<()> {
        let bytes = self.held_before_slice.saturating_add_signed(self.slice_meter.net_bytes());
        self.reserve(bytes.max(self.held_bytes))?;
        self.measured_bytes = bytes;
        Ok(())
    }

    fn end_slice(&mut self) {
        if std::mem::take(&mut self.measured_bytes) > 0 {
            self.reserve(self.held_bytes).expect("a budget always allows shrinking");
        }
    }

    fn resize(&mut self, bytes: usize) -> Result<()> {
        self.reserve(bytes.max(self.measured_bytes))?;
        self.held_bytes = bytes;
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.reservation.resize(bytes.saturating_sub(FREE_BYTES_PER_SESSION)).map_err(|error| {
            SqlState::OUT_OF_MEMORY
                .because(format!("{error}; ask for less at a time, or raise --session-memory"))
        })
    }
}

impl MemoryCharge {
    pub fn of(bytes: usize) -> Result<MemoryCharge> {
        let mut memory = MemoryCharge::default();
        memory.hold_bytes(bytes).map(|()| memory)
    }

    /// The charge for the one row that a statement is working on, while it may have to wait. A small
    /// row is not worth charging.
    pub fn of_current_row(bytes: usize) -> Result<MemoryCharge> {
        if bytes > MAX_UNCHARGED_ROW_BYTES {
            MemoryCharge::of(bytes)
        } else {
            Ok(MemoryCharge::default())
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn hold(&mut self, row: &[Value]) -> Result<()> {
        self.hold_bytes(size_of::<Vec<Value>>() + row.iter().map(Value::size_bytes).sum::<usize>())
    }

    pub fn hold_bytes(&mut self, bytes: usize) -> Result<()> {
        let account = self.account.get_or_insert_with(|| ACCOUNT.with(Arc::clone));
        let mut account = account.lock();
        let total = account.held_bytes + bytes;
        account.resize(total)?;
        self.bytes += bytes;
        Ok(())
    }

    /// Charges for what `make` allocates and does not free.
    pub fn hold_result<T>(&mut self, make: impl FnOnce() -> Result<T>) -> Result<T> {
        let meter = AllocationMeter::start();
        let made = make()?;
        self.hold_bytes(meter.net_bytes().max(0) as usize).map(|()| made)
    }

    /// Raises the charge to what `meter` has measured, once the difference is worth it. Returns how
    /// much it added.
    pub fn follow(&mut self, meter: AllocationMeter) -> Result<usize> {
        let growth = (meter.net_bytes().max(0) as usize).saturating_sub(self.bytes);
        if growth < CHARGE_STEP_BYTES { Ok(0) } else { self.hold_bytes(growth).map(|()| growth) }
    }

    /// Keeps the charge for as long as the items that it was made for.
    pub fn keep_with<I: IntoIterator>(self, items: I) -> MemoryChargedIterator<I::IntoIter> {
        MemoryChargedIterator { items: items.into_iter(), _memory: self }
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        if let Some(account) = &self.account {
            let mut account = account.lock();
            let rest = account.held_bytes - self.bytes;
            account.resize(rest).expect("a budget always allows shrinking");
        }
    }
}

impl<I: Iterator> Iterator for MemoryChargedIterator<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.items.next()
    }
}
