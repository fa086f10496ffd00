//! One snapshot has one answer, however its rows are laid out.

mod aggregation;
mod analysed_text;
mod automata;
mod cache;
mod cached_hits;
mod edge_cases;
mod exact_numbers;
mod grouping;
mod highlighting;
mod hit_pruning;
mod layout_equivalence;
mod limits;
mod local_scoring;
mod outliers;
mod paging;
mod request_generator;
mod rounds;
mod row_generator;
mod sorting;
mod summaries;
mod test_index;
mod total_hits;
