//! Stops a response that grows too large while it is printed.
//!
//! Names and formats are repeated in every bucket, so a response can be thousands of times larger
//! than the request and the result together.

use std::cell::{Cell, OnceCell};

use snapdex_query::limits::{MAX_RESPONSE_BYTES, response_too_large};
use snapdex_schema::{Error, Result};

const BYTES_BETWEEN_CHECKS: usize = 1 << 20;

/// Watches the size of one response.
pub(super) struct SizeGuard<'a> {
    check: &'a dyn Fn(usize) -> Result<()>,
    checked_bytes: Cell<usize>,
    refusal: OnceCell<Error>,
}

impl<'a> SizeGuard<'a> {
    pub fn new(check: &'a dyn Fn(usize) -> Result<()>) -> Self {
        SizeGuard { check, checked_bytes: Cell::new(0), refusal: OnceCell::new() }
    }

    /// Whether a response that has this size so far may go on. After one refusal it never may.
    #[inline]
    pub fn allows(&self, size_bytes: usize) -> bool {
        if size_bytes > MAX_RESPONSE_BYTES {
            self.refusal.get_or_init(response_too_large);
        } else if size_bytes >= self.checked_bytes.get() + BYTES_BETWEEN_CHECKS {
            self.checked_bytes.set(size_bytes);
            if let Err(error) = (self.check)(size_bytes) {
                self.refusal.get_or_init(|| error);
            }
        }
        self.refusal.get().is_none()
    }

    /// Runs slow work for a response of this size so far. The work is given a check, to
    /// call with the bytes that it needs. If it fails, so does the response.
    pub fn run<T>(
        &self,
        size_bytes: usize,
        work: impl FnOnce(&dyn Fn(usize) -> Result<()>) -> Result<T>,
    ) -> Option<T> {
        work(&|more| (self.check)(size_bytes + more)).map_err(|error| self.refusal.set(error)).ok()
    }

    /// The response, unless it was refused and is therefore incomplete.
    pub fn finish(self, response: String) -> Result<String> {
        self.allows(response.len());
        self.refusal.into_inner().map_or(Ok(response), Err)
    }
}
