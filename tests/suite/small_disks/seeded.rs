//! Random loads, rollbacks, rebuilds, pins, drains and deaths, on nodes with small disks and little memory.
//!
//! `SNAPDEX_SEEDS` chooses the runs, `SNAPDEX_NODES` the size of the cluster, and `SNAPDEX_ROUNDS` how
//! often each step is taken.

use rand::prelude::*;
use snapdex_tests::seeds;

use super::*;

const MEMORY_MIB: u64 = 256;
/// A node holds about 3 MiB of each index.
const NOTES_PER_NODE: u64 = 1000;
const OFFERS_PER_NODE: u64 = 250;
/// What docs/disk-space.md asks for: 8 MiB of replicas after a node is lost and 2 of loads, 60% more,
/// 6 for a rebuild, 4 for a pin, two reserves of 8, and 6 of ballast.
const ENOUGH_MIB: u64 = 10 + 6 + 6 + 4 + 16 + 6;

#[derive(Clone, Copy, Debug)]
enum Step {
    Load,
    RolledBackLoad,
    Rebuild,
    Pin,
    SharedRow,
    Drain,
    Death,
}

struct Run {
    cluster: Cluster,
    disks: Vec<SmallDisk>,
    random: StdRng,
    notes: u64,
    /// Whether some disks are smaller than the manual asks for, so that work may be refused.
    is_squeezed: bool,
}

#[test]
fn disks_of_the_size_that_the_manual_asks_for_refuse_nothing() -> Result<()> {
    seeds(0..1).try_for_each(|seed| run(seed, false))
}

#[test]
fn a_cluster_whose_disks_are_too_small_recovers_by_itself() -> Result<()> {
    seeds(0..1).try_for_each(|seed| run(seed, true))
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

fn run(seed: u64, squeezes: bool) -> Result<()> {
    let nodes = setting("SNAPDEX_NODES", 4);
    let options = Cluster::options().postgres().nodes(nodes);
    let mut cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let disks = cluster.give_small_disks(ENOUGH_MIB)?;
    let notes = NOTES_PER_NODE * nodes as u64;
    create_notes(&mut cluster.sql()?, notes, nodes)?;
    create_offers(&mut cluster.sql()?, OFFERS_PER_NODE * nodes as u64, nodes)?;
    let random = StdRng::seed_from_u64(seed);
    let mut run = Run { cluster, disks, random, notes, is_squeezed: false };
    for round in 0..setting("SNAPDEX_ROUNDS", 1) {
        run.round(squeezes).with_context(|| format!("round {round} of seed {seed}"))?;
    }
    ensure!(squeezes || run.cluster.automatic_rebuilds().is_empty());
    Ok(())
}

impl Run {
    fn round(&mut self, squeezes: bool) -> Result<()> {
        use Step::*;
        let mut steps = [Load, RolledBackLoad, Rebuild, Pin, SharedRow, Drain, Death];
        steps.shuffle(&mut self.random);
        self.is_squeezed = squeezes;
        if squeezes {
            let free_mib = self.disks.iter().map(|_| self.random.random_range(LOW_MIB..=18));
            squeeze_all(&self.cluster, &self.disks, &Vec::from_iter(free_mib))?;
        }
        for step in steps {
            println!("{step:?}");
            self.take(step).with_context(|| format!("{step:?} of {steps:?}"))?;
        }
        self.disks.iter().filter(|_| squeezes).try_for_each(SmallDisk::remove_filler)?;
        expect_recovery(&self.cluster)?;
        self.cluster.verify("offers")?;
        (0..self.disks.len()).try_for_each(|node| self.expect_within_memory(node))?;
        expect_no_failed_disk(&self.cluster)
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let cluster = &self.cluster;
        let mut sql = cluster.sql()?;
        let most_rows = if self.is_squeezed { 6 * self.notes } else { self.notes / 2 };
        let rows = self.random.random_range(most_rows / 2..=most_rows);
        let load = insert(self.notes + 1..=self.notes + rows);
        // The first node stays up, for commands to talk to.
        let node = self.random.random_range(1..self.disks.len());
        let name = &cluster.nodes()[node].name;
        let command = |words: &[&str]| printed(cluster.command(words)?).map(drop);
        match step {
            Step::Load => {
                self.check(sql.run(&load))?;
                self.check(sql.run(&format!("DELETE FROM notes WHERE id > {}", self.notes)))
            }
            Step::RolledBackLoad => self.check(sql.run(&format!("BEGIN; {load}; ROLLBACK"))),
            Step::Rebuild => {
                let index = if self.random.random() { "notes" } else { "offers" };
                self.check(sql.run(&format!("SELECT snapdex.rebuild_index('{index}')")))
            }
            Step::Pin => {
                let http = cluster.http(0);
                http.post("/notes/_search/point_in_time?keep_alive=20m", "")?.ok()?;
                self.check(sql.run(&format!("UPDATE notes SET note = {NOTE}")))?;
                let pin = http.get("/_pins")?.ok()?["pins"][0]["id"].to_string();
                command(&["pins", "--release", &pin])
            }
            Step::SharedRow => self.check(sql.run("UPDATE sellers SET name = random()")),
            Step::Drain => {
                command(&["drain", name, "--no-wait"])?;
                self.wait_until_moved(node)?;
                command(&["drain", name, "--undo"])
            }
            Step::Death => {
                self.expect_within_memory(node)?;
                command(&["settings", "--replace-after", "3s"])?;
                cluster.kill(name)?;
                self.wait_until_moved(node)?;
                command(&["settings", "--replace-after", "5m"])?;
                cluster.restart(name)?;
                wait_for("the node to be back", || {
                    let node = node_status(&cluster.http(0).get("/_status")?.ok()?, name)?;
                    ensure!(node["state"] == "serving", "{node}");
                    Ok(())
                })
            }
        }
    }

    /// Accepts a refusal if the disks are too small, and no other error.
    fn check<T>(&self, outcome: Result<T>) -> Result<()> {
        match outcome {
            Err(error) if self.is_squeezed => {
                println!("refused: {}", error.root_cause());
                expect_no_room::<T>(Err(error))
            }
            outcome => outcome.map(drop),
        }
    }

    /// Waits until a node has lost its replicas. If they may not fit elsewhere, it only waits until they
    /// should move.
    fn wait_until_moved(&self, node: usize) -> Result<()> {
        let name = &self.cluster.nodes()[node].name;
        wait_for("the replicas to move", || {
            let status = self.cluster.http(0).get("/_status")?.ok()?;
            let node = node_status(&status, name)?;
            let has_moved =
                node["state"] != "serving" && (self.is_squeezed || node["replicas"] == 0);
            ensure!(has_moved, "{node} {} {}", status["moves"], status["problems"]);
            Ok(())
        })
    }

    fn expect_within_memory(&self, node: usize) -> Result<()> {
        let node = self.cluster.nodes()[node];
        let peak_mib = node.peak_memory_mib()?;
        ensure!(peak_mib <= MEMORY_MIB, "{} took {peak_mib} MiB", node.name);
        Ok(())
    }
}
