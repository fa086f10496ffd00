//! Gives libFuzzer the target that the script `run` names.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use snapdex_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("SNAPDEX_FUZZ_TARGET").expect("`run` names a target");
    TARGETS.iter().find(|target| target.name == name).expect("there is no such target")
});

fn write_seeds() {
    let corpus = PathBuf::from(env::var_os("SNAPDEX_FUZZ_CORPUS").expect("`run` names a corpus"));
    fs::create_dir_all(&corpus).expect("cannot make the corpus");
    for (number, seed) in (TARGET.seeds)().into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).expect("cannot write a seed");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (TARGET.run)(input);
});
