//! Links the simulation so that its runs can repeat.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        // Hash tables take seeds from the addresses of code, so those must not move.
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // Some crates look `getrandom` up by name, and must find ours.
        println!("cargo::rustc-link-arg-bins=-Wl,--export-dynamic-symbol=getrandom");
    }
}
