//! A simulated operating system, on which the product runs unchanged.
//!
//! A program's behaviour depends only on its inputs from the system: which thread runs, the time, random
//! bytes, what arrives on a socket, and what survived on a disk. It gets all of these through the C
//! library, and a function defined in an executable overrides the library's. So `libc_overrides` defines
//! those functions, and derives their results from one seed.
//!
//! ```text
//!   store, node, Tokio, raft-engine, std ──► libc_overrides ──► threads    scheduling and the clock
//!                                                               network    TCP between machines
//!                                                               ports      their bandwidth
//!                                                               epoll      epoll and eventfd
//!                                                               disks      what has been synced
//! ```
//!
//! Only one thread runs at a time, so this module needs no locks. When no thread can run, the clock jumps
//! to the next timer. A simulated process is a set of threads and sockets, and it is killed by never
//! running them again. Nothing is freed, because each seed runs in its own real process.

mod disks;
mod epoll;
mod ids;
mod libc_overrides;
mod memory;
mod network;
mod ports;
mod run_permit;
mod threads;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::disks::Disks;
pub use self::disks::{DiskImage, next_folder_sync};
use self::epoll::EpollInstances;
use self::ids::ThreadId;
pub use self::ids::{MachineId, ProcessId};
pub use self::memory::Allocator;
use self::network::Network;
pub use self::network::NetworkConditions;
use self::threads::ThreadScheduler;

/// The whole simulated world.
pub struct SimulatedOs {
    pub random: SmallRng,
    /// How long it has run.
    pub now: Duration,
    /// A hash of every scheduling decision, and of every byte sent.
    pub fingerprint: u64,
    /// Every packet and every fsync takes up to this much longer, which widens every race.
    pub drag_micros: u64,
    /// Whether a thread is now and then kept off its core for a long while.
    pub stalls_threads: bool,
    machines: Vec<Machine>,
    processes: Vec<Process>,
    threads: ThreadScheduler,
    network: Network,
    pollers: EpollInstances,
    disks: Disks,
}

/// How a machine is behaving.
#[derive(Clone)]
pub struct Machine {
    pub is_on: bool,
    pub disk: DiskHealth,
    pub sync_micros: Range<u64>,
    /// Added to all that it sends.
    pub send_delay: Duration,
    /// The bandwidth of all that it sends, in Mbit/s, if that is limited.
    pub port_megabits: Option<u64>,
    /// What its calendar is wrong by.
    pub skew_seconds: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskHealth {
    Sound,
    NearlyFull,
    /// Every fsync fails.
    Failing,
}

struct Process {
    machine: MachineId,
    name: String,
    life: ProcessState,
}

enum ProcessState {
    Running,
    /// With the threads that would run otherwise.
    Paused(Vec<ThreadId>),
    Dead,
}

struct GlobalOsCell(RefCell<Option<SimulatedOs>>);

// SAFETY: only `start` and `with` reach it, from the one thread that holds the run permit.
unsafe impl Sync for GlobalOsCell {}

static HOST: GlobalOsCell = GlobalOsCell(RefCell::new(None));

thread_local! {
    /// Which simulated thread this is, if it is one.
    static CURRENT: Cell<Option<ThreadId>> = const { Cell::new(None) };
    /// The host's own calls to the C library go to the real one.
    static IS_IN_HOST: Cell<bool> = const { Cell::new(false) };
}

/// Runs `main` on machine 0. The process ends when something calls [`exit`].
pub fn start(seed: u64, main: impl FnOnce() + Send + 'static) -> ! {
    run_permit::keep_to_one_core();
    memory::take_over();
    let host = SimulatedOs {
        random: SmallRng::seed_from_u64(seed),
        now: Duration::ZERO,
        fingerprint: 0,
        drag_micros: 0,
        stalls_threads: true,
        machines: vec![Machine::default(); 1 << u8::BITS],
        processes: vec![Process {
            machine: MachineId(0),
            name: "".into(),
            life: ProcessState::Running,
        }],
        threads: ThreadScheduler::with_first(ProcessId(0)),
        network: Network::default(),
        pollers: EpollInstances::default(),
        disks: Disks::default(),
    };
    *HOST.0.borrow_mut() = Some(host);
    CURRENT.set(Some(ThreadId::FIRST));
    // The first thread's stack is wherever the system put it, so nothing else runs there.
    let _ = std::thread::Builder::new().stack_size(8 << 20).spawn(main).map(|main| main.join());
    exit(1)
}

/// Ends the real process, and with it the simulation.
pub fn exit(code: i32) -> ! {
    // SAFETY: it takes no pointers.
    unsafe { libc::_exit(code) }
}

/// Looks at the world or changes it. `action` must not block.
pub fn with<T>(action: impl FnOnce(&mut SimulatedOs) -> T) -> T {
    assert!(is_simulated(), "only simulated threads may reach the host");
    IS_IN_HOST.set(true);
    let result = action(HOST.0.borrow_mut().as_mut().expect("the host has started"));
    IS_IN_HOST.set(false);
    result
}

/// Whether the caller is a simulated thread, outside [`with`].
pub fn is_simulated() -> bool {
    CURRENT.get().is_some() && !IS_IN_HOST.get()
}

/// Starts a process, and turns its machine on.
pub fn launch(machine: MachineId, name: &str, main: impl FnOnce() + Send + 'static) -> ProcessId {
    std::thread::spawn(main);
    with(|host| {
        host.machine(machine).is_on = true;
        host.processes.push(Process { machine, name: name.into(), life: ProcessState::Running });
        let process = ProcessId(host.processes.len() - 1);
        host.threads.give_newest_to(process);
        process
    })
}

impl Default for Machine {
    fn default() -> Self {
        Machine {
            is_on: true,
            disk: DiskHealth::Sound,
            sync_micros: 100..2000,
            send_delay: Duration::ZERO,
            port_megabits: None,
            skew_seconds: 0,
        }
    }
}

impl SimulatedOs {
    pub fn machine(&mut self, machine: MachineId) -> &mut Machine {
        &mut self.machines[usize::from(machine.0)]
    }

    /// The name of the process that is running.
    pub fn process_name(&self) -> &str {
        &self.processes[self.current_process().0].name
    }

    /// As SIGKILL does: its sockets close, and what it wrote is still in the page cache.
    pub fn kill(&mut self, process: ProcessId) {
        self.processes[process.0].life = ProcessState::Dead;
        self.close_sockets_of(process);
    }

    /// As `exec` does: of the running process, only the caller's thread is left.
    pub fn start_afresh(&mut self) {
        let process = self.current_process();
        let machine = self.current_machine();
        self.processes.push(Process { machine, name: String::new(), life: ProcessState::Dead });
        self.threads.give_others_to(process, ProcessId(self.processes.len() - 1));
        self.close_sockets_of(process);
    }

    /// Silences a machine whose process is dead. What it had yet to send never arrives.
    pub fn cut_power(&mut self, machine: MachineId) {
        self.machine(machine).is_on = false;
        self.drop_segments_from(machine);
    }

    /// As SIGSTOP does.
    pub fn pause(&mut self, process: ProcessId) {
        if let life @ ProcessState::Running = &mut self.processes[process.0].life {
            *life = ProcessState::Paused(Vec::new());
        }
    }

    /// As SIGCONT does.
    pub fn resume(&mut self, process: ProcessId) {
        let life = &mut self.processes[process.0].life;
        if let ProcessState::Paused(held) = life {
            std::mem::take(held).into_iter().for_each(|thread| self.threads.make_ready(thread));
            *life = ProcessState::Running;
        }
    }

    fn current_machine(&self) -> MachineId {
        self.processes[self.current_process().0].machine
    }

    fn draw_micros(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.random.random_range(range))
    }

    /// How long a packet or an fsync takes.
    fn draw_delay(&mut self, micros: Range<u64>) -> Duration {
        self.draw_micros(micros.start..micros.end + self.drag_micros)
    }

    fn imprint(&mut self, value: u64) {
        self.fingerprint = (self.fingerprint.rotate_left(5) ^ value).wrapping_mul(0x100_0000_01b3);
    }
}
