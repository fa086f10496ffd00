//! A copy-on-write bitmap, whose clones share every page that neither has changed.
//!
//! ```text
//!   bitmap ──► directory ──► page, page, page …
//!          └─► directory ──► page, page, page …
//! ```
//!
//! Changing one bit of a clone copies a page and the pointers above it. Each pointer has a
//! reference count in its own cache line, which every searching core keeps writing to, so copying
//! the pointers costs far more than copying the page. With two levels, 36 pointers are copied for
//! ten million docs, instead of 306.

use std::sync::Arc;

use crate::simd::vectorised;

pub(crate) const PAGE_WORDS: usize = 512;
pub(crate) const PAGE_DOCS: usize = 64 * PAGE_WORDS;
const PAGES_PER_DIRECTORY: usize = 16;

pub(crate) type Page = [u64; PAGE_WORDS];
type PageDirectory = [Option<Arc<Page>>; PAGES_PER_DIRECTORY];

/// A bitmap of unlimited length. Missing pages are all zeros.
#[derive(Clone, Debug, Default)]
pub(crate) struct PagedBitmap(Vec<Arc<PageDirectory>>);

impl PagedBitmap {
    #[inline]
    pub fn get(&self, page: usize) -> Option<&Page> {
        self.0.get(page / PAGES_PER_DIRECTORY)?[page % PAGES_PER_DIRECTORY].as_deref()
    }

    #[inline]
    pub fn word(&self, index: usize) -> u64 {
        self.get(index / PAGE_WORDS).map_or(0, |page| page[index % PAGE_WORDS])
    }

    /// A word, which is prefetched and not yet read.
    #[inline(always)]
    pub fn prefetched(&self, index: usize) -> &u64 {
        let word = self.get(index / PAGE_WORDS).map_or(&0, |page| &page[index % PAGE_WORDS]);
        crate::simd::prefetch::<1>(bytemuck::bytes_of(word));
        word
    }

    /// Intersects `words` with this bitmap, starting at its word `index`.
    pub fn mask(&self, mut index: usize, mut words: &mut [u64]) {
        while !words.is_empty() {
            let (within, rest) =
                words.split_at_mut(words.len().min(PAGE_WORDS - index % PAGE_WORDS));
            match self.get(index / PAGE_WORDS).map(|page| &page[index % PAGE_WORDS..]) {
                Some(own) => within.iter_mut().zip(own).for_each(|(word, own)| *word &= own),
                None => within.fill(0),
            }
            (index, words) = (index + within.len(), rest);
        }
    }

    /// How many bits it has in common with some little-endian words, the first of which has this
    /// index.
    pub fn count_common(&self, mut index: usize, mut words: &[[u8; 8]]) -> u64 {
        let mut count = 0;
        while !words.is_empty() {
            let (within, rest) = words.split_at(words.len().min(PAGE_WORDS - index % PAGE_WORDS));
            if let Some(page) = self.get(index / PAGE_WORDS) {
                let pairs = within.iter().zip(&page[index % PAGE_WORDS..]);
                let common = pairs.map(|(&word, own)| u64::from_le_bytes(word) & own);
                count += vectorised(
                    #[inline(always)]
                    || common.map(|word| u64::from(word.count_ones())).sum::<u64>(),
                );
            }
            index += within.len();
            words = rest;
        }
        count
    }

    /// A word of a page that no clone shares.
    pub fn word_mut(&mut self, index: usize) -> &mut u64 {
        &mut self.page_mut(index / PAGE_WORDS)[index % PAGE_WORDS]
    }

    /// The words of the pages that it has, each with its index.
    pub fn words(&self) -> impl Iterator<Item = (usize, u64)> {
        let pages =
            (0..self.0.len() * PAGES_PER_DIRECTORY).filter_map(|at| Some((at, self.get(at)?)));
        pages.flat_map(|(at, page)| (at * PAGE_WORDS..).zip(page.iter().copied()))
    }

    /// The pages that the two bitmaps do not share, each with its number.
    pub fn unshared<'a>(
        &'a self,
        other: &'a PagedBitmap,
    ) -> impl Iterator<Item = (usize, [Option<&'a Page>; 2])> {
        let is_shared = |directory| {
            self.0.get(directory).map(Arc::as_ptr) == other.0.get(directory).map(Arc::as_ptr)
        };
        let directories =
            (0..self.0.len().max(other.0.len())).filter(move |&directory| !is_shared(directory));
        let pages = directories.flat_map(|directory| {
            directory * PAGES_PER_DIRECTORY..(directory + 1) * PAGES_PER_DIRECTORY
        });
        pages.map(|at| (at, [self.get(at), other.get(at)])).filter(|(_, [ours, theirs])| {
            ours.map(std::ptr::from_ref) != theirs.map(std::ptr::from_ref)
        })
    }

    /// About how much memory `pages` pages take, with the pointers for a part of `docs` docs.
    pub fn size_bytes(pages: usize, docs: u32) -> usize {
        let directories = (docs as usize).div_ceil(PAGE_DOCS * PAGES_PER_DIRECTORY);
        pages * size_of::<Page>()
            + directories.min(pages) * size_of::<PageDirectory>()
            + directories * size_of::<Arc<PageDirectory>>()
    }

    fn page_mut(&mut self, page: usize) -> &mut Page {
        let directory = page / PAGES_PER_DIRECTORY;
        if self.0.len() <= directory {
            self.0.resize_with(directory + 1, Arc::default);
        }
        let place = &mut Arc::make_mut(&mut self.0[directory])[page % PAGES_PER_DIRECTORY];
        Arc::make_mut(place.get_or_insert_with(|| Arc::new([0; PAGE_WORDS])))
    }
}

impl FromIterator<u64> for PagedBitmap {
    fn from_iter<I: IntoIterator<Item = u64>>(words: I) -> Self {
        let mut pages = PagedBitmap::default();
        let mut words = words.into_iter().peekable();
        for page in 0.. {
            if words.peek().is_none() {
                break;
            }
            pages.page_mut(page).iter_mut().zip(&mut words).for_each(|(slot, word)| *slot = word);
        }
        pages
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const SHELF_WORDS: usize = PAGES_PER_DIRECTORY * PAGE_WORDS;

    proptest! {
        #[test]
        fn a_change_reaches_no_earlier_clone(
            len in 0..2 * SHELF_WORDS,
            changes in vec((0..3 * SHELF_WORDS, 1..u64::MAX), 0..20),
        ) {
            let word = |index: usize| index.is_multiple_of(97).then_some(index as u64 + 1);
            let mut pages: PagedBitmap = (0..len).map(|index| word(index).unwrap_or(0)).collect();
            let mut plain: BTreeMap<_, _> = (0..len).filter_map(|at| Some((at, word(at)?))).collect();
            let mut clones = vec![(pages.clone(), plain.clone())];
            for (index, word) in changes {
                *pages.word_mut(index) = word;
                plain.insert(index, word);
                clones.push((pages.clone(), plain.clone()));
            }
            for (pages, plain) in clones {
                prop_assert!(plain.iter().all(|(&index, &word)| pages.word(index) == word));
                let (first, mut masked) = (len / 2, vec![u64::MAX << 1; len]);
                pages.mask(first, &mut masked);
                prop_assert!(masked.into_iter().eq((first..first + len).map(|at| pages.word(at) & !1)));
                prop_assert!(pages.words().filter(|&(_, word)| word != 0).eq(plain));
            }
        }
    }
}
