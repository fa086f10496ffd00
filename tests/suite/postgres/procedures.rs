//! Procedures that end their transactions, which frees memory while our hooks are on the stack.

use anyhow::Result;
use snapdex_tests::Cluster;

#[test]
fn a_procedure_with_a_bound_parameter_may_roll_back() -> Result<()> {
    // glibc then overwrites the memory that is freed.
    let cluster = Cluster::options().postgres().env("MALLOC_PERTURB_", "127").start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE log (message text, batch int)")?;
    // What takes the place of a freed statement depends on the lengths of the later ones.
    for words in (0..100).step_by(5) {
        let message = " again".repeat(words);
        sql.run(&format!(
            "CREATE OR REPLACE PROCEDURE import(batch int) LANGUAGE plpgsql AS $$ BEGIN
                 INSERT INTO log VALUES ('begun');
                 ROLLBACK;
                 INSERT INTO log VALUES ('failed{message}', batch);
             END $$"
        ))?;
        for batch in 0..3 {
            sql.execute("CALL import($1)", &[&batch])?;
        }
    }
    assert_eq!(sql.value("SELECT count(*) FROM log")?, "60");
    Ok(())
}
