//! The functions of the C library that the simulation overrides.
//!
//! Each calls the real function unless its caller is a simulated thread. They cover only what Rust's
//! standard library, Tokio and the product's other dependencies use. A thread that blocks in any other way
//! never passes on the run permit, and its seed is reported as hung.

mod files;
mod sockets;
mod threads;

use std::ffi::{CStr, c_int, c_long, c_void};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

/// Defines functions of the C library. A body gives `Some` answer, or `None` for the real one's.
///
/// A body is all unsafe, and relies on what the function's manual asks of its caller. A variadic
/// function is declared with its most arguments, which on 64-bit Linux are passed in the same way.
macro_rules! take_over {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        #[allow(unsafe_op_in_unsafe_fn, clippy::redundant_closure_call)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            let answer = $crate::host::is_simulated().then(|| $body).flatten();
            answer.unwrap_or_else(|| {
                $crate::host::libc_overrides::real!($name($($argument: $kind),*) -> $result)
            })
        }
    )*};
}

/// Calls the C library's own function.
macro_rules! real {
    ($name:ident($($argument:ident: $kind:ty),*) -> $result:ty) => {{
        static REAL: $crate::host::libc_overrides::LibcSymbol = $crate::host::libc_overrides::LibcSymbol::new();
        type Function = unsafe extern "C" fn($($kind),*) -> $result;
        let address = REAL.find(concat!(stringify!($name), "\0"));
        std::mem::transmute::<*mut std::ffi::c_void, Function>(address)($($argument),*)
    }};
}

use {real, take_over};

/// Where one of the library's functions is, once that has been looked up.
struct LibcSymbol(AtomicPtr<c_void>);

impl LibcSymbol {
    const fn new() -> LibcSymbol {
        LibcSymbol(AtomicPtr::new(std::ptr::null_mut()))
    }

    fn find(&self, name: &str) -> *mut c_void {
        if self.0.load(Relaxed).is_null() {
            let name = CStr::from_bytes_with_nul(name.as_bytes()).expect("it ends in a nul");
            // SAFETY: the name is a C string.
            self.0.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }, Relaxed);
        }
        self.0.load(Relaxed)
    }
}

/// Makes a real system call.
///
/// # Safety
///
/// The arguments must be what that call requires.
pub unsafe fn real_syscall(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> c_long {
    // SAFETY: the signature is that of `syscall`, and the rest is the caller's promise.
    unsafe {
        real!(syscall(
            number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize
        ) -> c_long)
    }
}

/// A result as C gives it: the value, or -1 with the error in `errno`.
fn to_c<T: From<i8>>(result: Result<T, c_int>) -> Option<T> {
    Some(result.unwrap_or_else(|error| {
        // SAFETY: every thread has an `errno`.
        unsafe { *libc::__errno_location() = error };
        T::from(-1)
    }))
}
