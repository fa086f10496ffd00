//! Refuses a request that would order keywords by their bytes where SQL has another order.
//!
//! An enum or an address never orders as its text does, which the mapping shows. Whether a text does
//! depends on its database, which only the root of a search is told. So the parser lists the keywords
//! that have a `range`, and the root judges those. A sort of texts keeps the order of bytes in any
//! database, as in OpenSearch.

use snapdex_schema::{ColumnType, FieldId, FieldType, Mapping, Result, TextOrder};

use super::clauses::RangeBounds;
use super::field::ParseContext;

/// The keywords that a request compares with a bound, and whose mappings name no collation.
#[derive(Clone, Debug, Default)]
pub struct RangedKeywords(Vec<FieldId>);

impl RangedKeywords {
    /// Whether the request means the same in any database.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn append(&mut self, mut other: RangedKeywords) {
        self.0.append(&mut other.0);
    }

    /// Fails if SQL orders one of them by a language.
    pub fn expect_bytewise(&self, mapping: &Mapping, order: &TextOrder) -> Result<()> {
        for field in self.0.iter().map(|&id| mapping.field(id)) {
            let mut columns = field.origins.iter().map(|origin| mapping.column(origin.column));
            if columns.any(|it| has_collation(it.kind) && order.is_of_language(&it.name)) {
                refuse!(
                    "[range] would compare [{}] by its bytes, but SQL compares it by the database's \
                     collation; to accept the order of bytes, add \"collation\": \"C\" to the field or \
                     to [mappings], and call snapdex.rebuild_index",
                    field.name
                );
            }
        }
        Ok(())
    }
}

/// SQL compares the strings inside JSON by the database's collation too.
fn has_collation(kind: ColumnType) -> bool {
    kind.is_json() || matches!(kind, ColumnType::Text | ColumnType::Char | ColumnType::Citext)
}

/// Call it for each `range`. Its refusal must reach the client even from a lenient query.
pub fn check_range(context: &ParseContext, id: FieldId, bounds: &RangeBounds) -> Result<()> {
    let RangeBounds { gte, gt, lte, lt } = bounds;
    let field = context.mapping.field(id);
    if field.kind != FieldType::Keyword || [gte, gt, lte, lt].iter().all(|it| it.is_none()) {
        return Ok(());
    }
    if !field.options.is_bytewise && !context.mapping.is_bytewise {
        context.ranged_keywords.borrow_mut().0.push(id);
    }
    expect_order_of_type(context, id, "[range]", "list the values in [terms]")
}

/// Fails if `owner` would order an enum or an address by its text.
///
/// Only the field's own `"collation": "C"` accepts that. The whole mapping's is about texts, and an
/// upgrade may have added it.
pub fn expect_order_of_type(
    context: &ParseContext,
    id: FieldId,
    owner: &str,
    remedy: &str,
) -> Result<()> {
    let field = context.mapping.field(id);
    // The target of a `copy_to` can have several columns.
    let mut origins = field.origins.iter().filter(|_| !field.options.is_bytewise);
    let order_in_sql = origins.find_map(|it| match context.mapping.column(it.column).kind {
        ColumnType::Enum => Some("an enum as its labels were declared"),
        ColumnType::Inet | ColumnType::Cidr => Some("addresses by their numbers"),
        _ => None,
    });
    let Some(order_in_sql) = order_in_sql else { return Ok(()) };
    refuse!(
        "{owner} would order [{}] by its text, but SQL orders {order_in_sql}; {remedy}, or accept the \
         order of the text by adding \"collation\": \"C\" to this field's mapping",
        field.name
    )
}

/// Fails if an order of buckets by their keys would go by the text of an enum or an address. `place` is
/// that of `_key` in the order. Ascending keys break ties unasked, and clients spell that out.
pub fn check_bucket_keys(
    context: &ParseContext,
    fields: impl IntoIterator<Item = FieldId>,
    place: usize,
    is_descending: bool,
) -> Result<()> {
    let mut fields = fields.into_iter().filter(|_| place == 0 || is_descending);
    fields.try_for_each(|id| expect_order_of_type(context, id, "[_key]", "order by [_count]"))
}
