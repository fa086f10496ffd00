//! Limiting the time and the memory that the parser takes, while it runs.
//!
//! The parser backtracks, which can take exponential time, and a tree can take thousands of times
//! the space of its text. The only code of ours that it calls is its dialect. So we wrap
//! PostgreSQL's dialect in one that checks both limits whenever an expression begins.

use std::any::TypeId;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use snapdex_runtime::memory::AllocationMeter;
use sqlparser::ast::Expr;
use sqlparser::dialect::{BindPlaceholderStyle, Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{TokenWithSpan, Tokenizer};

use crate::error::{self, Error, Result};
use crate::memory_accounting::MemoryCharge;

/// An ordinary statement begins less than one expression for each token.
const STEPS_PER_TOKEN: usize = 16;
/// Some forms are read again at each level of nesting, which short statements can afford.
const FREE_STEPS: usize = 50_000;

/// Splits `text` into tokens, and charges them as they are made. A single byte can be a token, which
/// takes about a hundred.
pub(super) fn tokenize_charged(text: &str) -> Result<(Vec<TokenWithSpan>, MemoryCharge)> {
    let meter = AllocationMeter::start();
    let mut memory = MemoryCharge::default();
    let mut tokens = Vec::new();
    // The tokenizer's callback cannot fail, so a refusal unwinds out of it. That is not a panic, and
    // nothing is logged.
    let charge = |token| match memory.follow(meter) {
        Ok(_) => token,
        Err(refusal) => resume_unwind(Box::new(refusal)),
    };
    let mut tokenizer = Tokenizer::new(&PostgreSqlDialect {}, text);
    let tokenize = || tokenizer.tokenize_with_location_into_buf_with_mapper(&mut tokens, charge);
    match catch_unwind(AssertUnwindSafe(tokenize)) {
        Ok(outcome) => outcome.map(|()| (tokens, memory)).map_err(|error| malformed(error.into())),
        Err(payload) => Err(*payload.downcast().unwrap_or_else(|panic| resume_unwind(panic))),
    }
}

/// PostgreSQL's dialect, for one statement.
pub(super) struct LimitedDialect {
    steps_left: Cell<usize>,
    meter: AllocationMeter,
    /// The charge for the unfinished tree.
    memory: RefCell<MemoryCharge>,
    /// Why the parser was stopped, if it was.
    refusal: RefCell<Option<Error>>,
}

impl LimitedDialect {
    pub fn for_tokens(count: usize) -> LimitedDialect {
        LimitedDialect {
            steps_left: Cell::new(FREE_STEPS + count * STEPS_PER_TOKEN),
            meter: AllocationMeter::start(),
            memory: RefCell::default(),
            refusal: RefCell::default(),
        }
    }

    /// Fails if a limit was passed.
    pub fn check(&self) -> Result<()> {
        self.refusal.borrow().clone().map_or(Ok(()), Err)
    }

    fn step(&self) -> Result<()> {
        self.check()?;
        self.steps_left.set(self.steps_left.get().checked_sub(1).ok_or_else(error::too_complex)?);
        self.memory.borrow_mut().follow(self.meter).map(drop)
    }
}

impl std::fmt::Debug for LimitedDialect {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("LimitedDialect")
    }
}

macro_rules! as_in_postgres {
    ($($method:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        fn $method(&self, $($argument: $kind),*) -> $result {
            PostgreSqlDialect {}.$method($($argument),*)
        }
    )*};
}

impl Dialect for LimitedDialect {
    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.refusal.replace(Some(self.step().err()?));
        // This is the only error after which the parser does not try another way.
        Some(Err(ParserError::RecursionLimitExceeded))
    }

    // These are all the methods that `PostgreSqlDialect` overrides. Check them when the parser is
    // upgraded.
    as_in_postgres! {
        dialect() -> TypeId;
        supports_cte_materialization() -> bool;
        identifier_quote_style(identifier: &str) -> Option<char>;
        ordered_bind_placeholder_style() -> Option<BindPlaceholderStyle>;
        is_delimited_identifier_start(ch: char) -> bool;
        is_identifier_start(ch: char) -> bool;
        is_identifier_part(ch: char) -> bool;
        supports_unicode_string_literal() -> bool;
        is_reserved_for_identifier(kw: Keyword) -> bool;
        is_table_alias(kw: &Keyword, parser: &mut Parser) -> bool;
        supports_string_literal_column_alias(explicit: bool) -> bool;
        supports_string_literal_table_alias(explicit: bool) -> bool;
        is_custom_operator_part(ch: char) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_drop_group() -> bool;
        supports_alter_user_as_alter_role() -> bool;
        supports_create_group() -> bool;
        supports_create_role_if_not_exists() -> bool;
        prec_value(prec: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_sql_option_without_value() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_listen_notify() -> bool;
        supports_exclude_constraint() -> bool;
        supports_factorial_operator() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_tilde_like_match_operator() -> bool;
        supports_comparison_in_between_low_bound() -> bool;
        supports_comment_on() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_named_fn_args_with_expr_name() -> bool;
        supports_named_fn_args_with_assignment_operator() -> bool;
        supports_empty_projections() -> bool;
        supports_nested_comments() -> bool;
        supports_copy_from_stdin_data() -> bool;
        supports_string_escape_constant() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_non_decimal_integer_literals() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_geometric_types() -> bool;
        supports_order_by_using_operator() -> bool;
        supports_set_names() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_left_associative_joins_without_parens() -> bool;
        supports_notnull_operator() -> bool;
        supports_interval_options() -> bool;
        is_interval_qualifier(kw: Keyword) -> bool;
        supports_insert_table_alias() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_xml_expressions() -> bool;
        is_custom_type_typed_string(first_keyword: Keyword, qualified: bool) -> bool;
        supports_aliased_function_args() -> bool;
        supports_comment_optimizer_hint() -> bool;
        supports_add_column_if_not_exists() -> bool;
        supports_attach_partition_of() -> bool;
        supports_detach_partition_of() -> bool;
        supports_table_inheritance_markers() -> bool;
        supports_column_generic_options() -> bool;
    }
}

pub(super) fn malformed(error: ParserError) -> Error {
    match error {
        ParserError::RecursionLimitExceeded => error::too_complex(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            error::syntax(format!("syntax error: {message}"))
        }
    }
}
