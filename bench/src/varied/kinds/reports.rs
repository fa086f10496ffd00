//! A back office's lists, reports and exports, over orders.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, all_of, metric, nest, top};

pub const KINDS: &[KindDefinition] = &[
    ("orders_of_a_customer", 4, |s| {
        let query = all_of([s.term("customer_id")]);
        json!({"query": query, "size": 20, "sort": [{"ordered_at": "desc"}]})
    }),
    ("overdue_orders", 2, |s| {
        let filter = [s.period("due_at", 240..=2_400), json!({"term": {"paid": false}})];
        let query = json!({"bool": {"filter": filter, "must_not": s.terms("status", 1..=2)}});
        json!({"query": query, "size": 50, "sort": [{"due_at": "asc"}], "track_total_hits": true})
    }),
    ("export_1000_rows", 1, |s| {
        let after = [s.value("ordered_at")];
        let sort = json!([{"ordered_at": "asc"}]);
        json!({"query": s.term("country"), "size": 1000, "sort": sort, "search_after": after})
    }),
    ("revenue_by_month", 2, |s| {
        let months = json!({"date_histogram": {
            "field": "ordered_at", "calendar_interval": "month", "time_zone": "Europe/Paris",
        }});
        let months = nest(months, json!({"revenue": metric("sum", "total")}));
        report(s, nest(top("country", 30), json!({"months": months})))
    }),
    ("best_customers", 1, |s| {
        let terms = json!({"field": "customer_id", "size": 25, "order": {"spent": "desc"}});
        report(s, nest(json!({"terms": terms}), json!({"spent": metric("sum", "total")})))
    }),
    ("best_selling_items", 1, |s| {
        report(s, nest(top("items", 25), json!({"buyers": metric("cardinality", "country")})))
    }),
    ("due_dates", 1, |s| {
        let weeks = json!({"field": "due_at", "calendar_interval": "week", "min_doc_count": 1});
        report(s, nest(json!({"date_histogram": weeks}), json!({"due": metric("sum", "total")})))
    }),
    ("totals_by_distance", 1, |s| {
        let miles = json!({"histogram": {"field": "distance", "interval": 1, "min_doc_count": 1}});
        report(s, nest(miles, json!({"totals": metric("stats", "total")})))
    }),
    ("export_of_groups", 1, |s| {
        let sources = json!([
            {"store": {"terms": {"field": "store_id"}}},
            {"day": {"date_histogram": {"field": "ordered_at", "calendar_interval": "day"}}},
        ]);
        // OpenSearch has ids as keywords, and so needs this one as a string.
        let after = json!({"store": s.value("store_id").to_string(), "day": 0});
        let groups = json!({"composite": {"sources": sources, "size": 500, "after": after}});
        report(s, nest(groups, json!({"units": metric("sum", "quantity")})))
    }),
];

/// An aggregation of the orders of one month to three years.
fn report(s: &mut RequestSampler, aggregation: Value) -> Value {
    let query = all_of([s.period("ordered_at", 720..=26_000)]);
    json!({"query": query, "size": 0, "aggs": {"report": aggregation}})
}
