//! Every way of reading, at every moment, against a plain map.

use std::collections::BTreeMap;
use std::ops::Bound;

use proptest::prelude::*;

use super::*;

/// Enough keys for several chunks, of which the edits crowd into a few.
const KEYS: i64 = 300;

pub type Model = BTreeMap<i64, i64>;

#[derive(Clone, Debug)]
enum TestStep {
    Insert(i64, i64),
    Add(i64, i64),
    Delete(i64),
    Rekey(i64, i64),
    Savepoint,
    RollBack,
    Commit,
}

fn step() -> impl Strategy<Value = TestStep> {
    let key = || prop_oneof![-3..5i64, 125..131i64, KEYS - 2..KEYS + 2];
    prop_oneof![
        3 => (key(), -5..5i64).prop_map(|(id, value)| TestStep::Insert(id, value)),
        3 => (key(), -2..3i64).prop_map(|(id, amount)| TestStep::Add(id, amount)),
        2 => key().prop_map(TestStep::Delete),
        2 => (key(), key()).prop_map(|(id, to)| TestStep::Rekey(id, to)),
        1 => Just(TestStep::Savepoint),
        1 => Just(TestStep::RollBack),
        1 => Just(TestStep::Commit),
    ]
}

pub fn check(view: &TableView, model: &Model, (low, high): (i64, i64)) {
    let those = |keep: &dyn Fn(i64, i64) -> bool| -> Vec<_> {
        model.iter().map(|(&id, &value)| (id, value)).filter(|row| keep(row.0, row.1)).collect()
    };
    assert_eq!(sorted(view.rows(RowSelection::All)), those(&|_, _| true));
    assert_eq!(sorted(view.split().into_iter().flatten()), those(&|_, _| true));
    assert_eq!(sorted(view.get(&Key::Int(low))), those(&|id, _| id == low));

    let from = Some(Datum::Int(low));
    let to = Some(Datum::Int(low + 3));
    let mut hinted = sorted(view.rows(RowSelection::Values { column: 1, low: from, high: to }));
    hinted.retain(|(_, value)| (low..=low + 3).contains(value));
    assert_eq!(hinted, those(&|_, value| (low..=low + 3).contains(&value)));

    let mut expected = those(&|id, _| low < id && id <= high);
    for descending in [false, true] {
        let low = Bound::Excluded(Key::Int(low));
        let high = Bound::Included(Key::Int(high));
        let rows = view.rows(RowSelection::Keys { low, high, descending });
        assert_eq!(rows.map(pair).collect::<Vec<_>>(), expected);
        expected.reverse();
    }
}

/// Makes one edit in both, and checks that they refuse the same ones.
fn edit(transaction: &mut Transaction, model: &mut Model, step: &TestStep) {
    let before = transaction.savepoint();
    let (result, refused) = match *step {
        TestStep::Insert(id, value) => {
            let is_taken = model.contains_key(&id);
            model.entry(id).or_insert(value);
            (now(insert(transaction, (id, value), OnConflict::Fail)).map(drop), is_taken)
        }
        TestStep::Add(id, amount) => {
            model.entry(id).and_modify(|value| *value += amount);
            (now(add(transaction, id, amount)).map(drop), false)
        }
        TestStep::Delete(id) => {
            model.remove(&id);
            (now(delete(transaction, id)).map(drop), false)
        }
        TestStep::Rekey(id, to) => {
            let is_taken = id != to && model.contains_key(&id) && model.contains_key(&to);
            if !is_taken && let Some(value) = model.remove(&id) {
                model.insert(to, value);
            }
            (now(rekey(transaction, id, to)).map(drop), is_taken)
        }
        _ => unreachable!("not an edit"),
    };
    assert_eq!(result.is_err(), refused);
    if refused {
        transaction.roll_back_to(before);
    }
}

proptest! {
    #[test]
    fn reads_agree_with_a_plain_map(
        steps in prop::collection::vec(step(), 1..60),
        ends in (-6..6i64, prop_oneof![-6..6i64, 120..KEYS + 4]),
    ) {
        let rows: Vec<_> = (0..KEYS).map(|id| (id, id % 5)).collect();
        let database = database(&rows);
        let mut transaction = begin(&database);
        let mut model = Model::from_iter(rows);
        let mut saved = (transaction.savepoint(), model.clone());
        let mut past = vec![(database.position(), model.clone())];
        for step in &steps {
            match step {
                TestStep::Savepoint => saved = (transaction.savepoint(), model.clone()),
                TestStep::RollBack => {
                    transaction.roll_back_to(saved.0);
                    model = saved.1.clone();
                }
                TestStep::Commit => {
                    past.push((transaction.commit().unwrap(), model.clone()));
                    transaction = begin(&database);
                    saved = (transaction.savepoint(), model.clone());
                }
                _ => edit(&mut transaction, &mut model, step),
            }
            let table = now(statement(&mut transaction)).unwrap();
            check(&transaction.view(&table), &model, ends);
        }

        let mut file = Vec::new();
        Checkpoint::begin(&database).write(&[], &mut file).unwrap();
        for database in [database, Checkpoint::read(&mut &file[..]).unwrap().0] {
            for (position, model) in &past {
                let snapshot = database.snapshot_at(*position, "the past");
                check(&TableView::committed(&database.table("t").unwrap(), &snapshot), model, ends);
            }
        }
    }

    #[test]
    fn an_index_misses_no_decimal(values in prop::collection::vec((-999..999i64, 0..4i64), 2..20)) {
        let values: Vec<_> = values.iter().map(|&(n, scale)| BigDecimal::new(n.into(), scale)).collect();
        let mut schema = schema();
        schema.columns[1].kind = ColumnType::Numeric(None);
        let database = Database::new();
        let mut setup = begin(&database);
        now(setup.create_table(schema.clone())).unwrap();
        let table = now(statement(&mut setup)).unwrap();
        now(setup.create_index(&table, SecondaryIndexDefinition { name: "i".into(), column: 1 })).unwrap();
        for (id, value) in (0..).zip(&values) {
            let row = schema.row(vec![Datum::Int(id), Datum::Numeric(value.clone())]).unwrap();
            now(setup.insert(&table, row, OnConflict::Fail)).unwrap();
        }
        setup.commit().unwrap();

        let [low, high] = [0, 1].map(|at| Some(Datum::Numeric(values[at].with_scale(30))));
        let view = begin(&database).view(&database.table("t").unwrap());
        let expected = values.iter().filter(|&value| (&values[0]..=&values[1]).contains(&value));
        prop_assert_eq!(view.rows(RowSelection::Values { column: 1, low, high }).count(), expected.count());
    }
}
