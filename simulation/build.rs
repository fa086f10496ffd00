//! Detects whether the simulated operating system can be built on this platform, and sets the linker
//! options that make runs repeatable.

fn main() {
    let is =
        |key, value| std::env::var(format!("CARGO_CFG_TARGET_{key}")).is_ok_and(|it| it == value);
    println!("cargo::rustc-check-cfg=cfg(has_host)");
    if is("OS", "linux") && is("ENV", "gnu") && is("POINTER_WIDTH", "64") {
        println!("cargo::rustc-cfg=has_host");
        // Hash tables take seeds from the addresses of code, so those must not move.
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // Some crates look `getrandom` up by name, and must find ours.
        println!("cargo::rustc-link-arg-bins=-Wl,--export-dynamic-symbol=getrandom");
    }
}
