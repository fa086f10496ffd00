//! Threads, locks, clocks and random bytes.

use std::ffi::{c_int, c_long, c_uint, c_void};
use std::time::Duration;

use libc::{clockid_t, cpu_set_t, pid_t, pthread_attr_t, pthread_t, timespec};
use rand::Rng;

use super::{real, real_syscall, take_over, to_c};
use crate::host::ids::ThreadId;
use crate::host::run_permit::ThreadRunPermit;
use crate::host::threads::{self, WaitCondition, maybe_give_way, sleep, wait};
use crate::host::{CURRENT, memory, with};

/// Where the calendar starts: in 2027.
const EPOCH_SECONDS: i64 = 1_800_000_000;
/// The steady clock starts here, so that a program can subtract from it.
const UPTIME: Duration = Duration::from_secs(1 << 20);
/// Reading the clock takes time, or a loop that waits for it to move would never end.
const CLOCK_READING: Duration = Duration::from_nanos(50);
const CORES: usize = 2;
const FIRST_PID: pid_t = 100;

type ThreadStartRoutine = extern "C" fn(*mut c_void) -> *mut c_void;

struct ThreadStart {
    thread: ThreadId,
    permit: &'static ThreadRunPermit,
    routine: ThreadStartRoutine,
    argument: *mut c_void,
}

take_over! {
    fn pthread_create(
        handle: *mut pthread_t,
        attributes: *const pthread_attr_t,
        routine: ThreadStartRoutine,
        argument: *mut c_void
    ) -> c_int {
        let mut stack_bytes = 2 << 20;
        let mut ours = std::mem::zeroed();
        if !attributes.is_null() {
            libc::pthread_attr_getstacksize(attributes, &mut stack_bytes);
        }
        libc::pthread_attr_init(&mut ours);
        libc::pthread_attr_setstack(&mut ours, memory::stack(stack_bytes), stack_bytes);
        let (thread, permit) = with(|host| host.threads.add(host.current_process()));
        let launch = Box::into_raw(Box::new(ThreadStart { thread, permit, routine, argument })).cast();
        let ours = &raw const ours;
        let begin = begin as ThreadStartRoutine;
        let error = real!(pthread_create(
            handle: *mut pthread_t, ours: *const pthread_attr_t, begin: ThreadStartRoutine, launch: *mut c_void
        ) -> c_int);
        assert_eq!(error, 0, "cannot start a real thread");
        with(|host| host.threads.set_handle(thread, *handle));
        Some(0)
    }

    // The standard library insists on a guard, and the C library knows nothing of ours.
    fn pthread_attr_getguardsize(_attributes: *const pthread_attr_t, bytes: *mut usize) -> c_int {
        *bytes = memory::GUARD_BYTES;
        Some(0)
    }

    fn pthread_join(handle: pthread_t, _result: *mut *mut c_void) -> c_int {
        with(|host| host.threads.find(handle)).map(|thread| wait(WaitCondition::End(thread), None));
        Some(0)
    }

    fn pthread_detach(_handle: pthread_t) -> c_int {
        Some(0)
    }

    fn getpid() -> pid_t {
        Some(with(|host| FIRST_PID + host.current_process().0 as pid_t))
    }

    fn sched_yield() -> c_int {
        sleep(Duration::ZERO);
        Some(0)
    }

    fn sched_getaffinity(_process: pid_t, size_bytes: usize, cores: *mut cpu_set_t) -> c_int {
        cores.cast::<u8>().write_bytes(0, size_bytes);
        cores.cast::<u8>().write((1 << CORES) - 1);
        Some(0)
    }

    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long {
        match number {
            libc::SYS_futex => to_c(futex(a as _, b as c_int, c as u32, d as _)),
            libc::SYS_getrandom => Some(getrandom(a as _, b, 0) as c_long),
            _ => None,
        }
    }

    fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
        let (now, skew_seconds) = with(|host| {
            host.now += CLOCK_READING;
            (host.now, host.machine(host.current_machine()).skew_seconds)
        });
        let start_seconds = match clock {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => EPOCH_SECONDS + skew_seconds,
            _ => UPTIME.as_secs() as i64,
        };
        (*time).tv_sec = start_seconds + now.as_secs() as i64;
        (*time).tv_nsec = now.subsec_nanos().into();
        Some(0)
    }

    fn nanosleep(time: *const timespec, _left: *mut timespec) -> c_int {
        sleep(duration(&*time));
        Some(0)
    }

    fn clock_nanosleep(
        _clock: clockid_t, flags: c_int, time: *const timespec, _left: *mut timespec
    ) -> c_int {
        wait(WaitCondition::Never, Some(deadline(&*time, flags == libc::TIMER_ABSTIME)));
        Some(0)
    }

    fn getrandom(buffer: *mut u8, count: usize, _flags: c_uint) -> isize {
        if count > 0 {
            with(|host| host.random.fill_bytes(std::slice::from_raw_parts_mut(buffer, count)));
        }
        Some(count as isize)
    }
}

/// The life of a real thread. It ends without the C library's tidying, which would run the
/// destructors of its thread-local values after it had given up the run permit.
extern "C" fn begin(launch: *mut c_void) -> *mut c_void {
    // SAFETY: `pthread_create` leaked it for us, and nothing changes it.
    let launch = unsafe { &*launch.cast::<ThreadStart>() };
    launch.permit.take();
    CURRENT.set(Some(launch.thread));
    (launch.routine)(launch.argument);
    // SAFETY: neither call takes a pointer, and this thread holds no lock.
    unsafe {
        threads::end(libc::pthread_self());
        real_syscall(libc::SYS_exit, [0; 6]);
    }
    unreachable!("the thread has ended")
}

/// What every lock, channel and parked thread rests on.
unsafe fn futex(
    word: *const u32,
    operation: c_int,
    value: u32,
    time: *const timespec,
) -> Result<c_long, c_int> {
    let event = WaitCondition::Futex { address: word as usize };
    match operation & libc::FUTEX_CMD_MASK {
        operation @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
            // SAFETY: to wait, the caller gives a live word, and a time or null.
            let (found, time) = unsafe { (word.read_volatile(), time.as_ref()) };
            if found != value {
                return Err(libc::EAGAIN);
            }
            let deadline = time.map(|time| deadline(time, operation == libc::FUTEX_WAIT_BITSET));
            if wait(event, deadline) { Ok(0) } else { Err(libc::ETIMEDOUT) }
        }
        libc::FUTEX_WAKE => {
            let woken = with(|host| host.wake(event, value as usize));
            maybe_give_way();
            Ok(woken as c_long)
        }
        _ => Err(libc::ENOSYS),
    }
}

fn deadline(time: &timespec, is_absolute: bool) -> Duration {
    match is_absolute {
        true => duration(time).saturating_sub(UPTIME),
        false => with(|host| host.now.saturating_add(duration(time))),
    }
}

fn duration(time: &timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
