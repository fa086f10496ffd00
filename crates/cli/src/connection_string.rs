//! libpq's connection strings and URLs.
//!
//! The driver reads them differently: it adds a second `host` or `port` to the first, where libpq replaces
//! it, and it lacks several options. So they are read here, and the driver gets each option once.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use regex::Regex;

use crate::tls::Trust;

/// `name = value`, where the value may be quoted and may have escapes.
static PAIR: LazyLock<Regex> = LazyLock::new(|| {
    let pair =
        r"(?s)^\s*([^\s=]+)\s*=\s*(?:'((?:\\.|[^\\'])*)'|((?:\\.|[^\\\s'])(?:\\.|[^\\\s])*|$))";
    Regex::new(pair).expect("it is valid")
});
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?s)\\(.)").expect("it is valid"));
/// The parts after the scheme: the user, the password, the hosts, the database and the parameters.
static URL: LazyLock<Regex> = LazyLock::new(|| {
    let url =
        r"(?s)^postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^/?]*)(?:/([^?]*))?(?:\?(.*))?$";
    Regex::new(url).expect("it is valid")
});
static HOST: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(?:\[([^\]]+)\]|([^\[:]*))(?::(.*))?$").expect("it is valid"));

/// libpq would go by these variables where the string is silent. The last is the value that it has without.
const VARIABLES: [(&str, &str, Option<&str>); 2] =
    [("port", "PGPORT", Some("5432")), ("dbname", "PGDATABASE", None)];

/// The last value of each option.
type Options = BTreeMap<String, String>;

/// A connection string or URL, in the part that the driver reads and the rest.
#[derive(Default)]
pub struct ConnectionString {
    pub for_driver: String,
    /// What `sslrootcert` names.
    pub trust: Option<Trust>,
    /// Whether `sslmode` is `verify-ca`.
    pub accepts_any_name: bool,
}

impl ConnectionString {
    pub fn parse(text: &str) -> Result<ConnectionString> {
        ConnectionString::parse_with(text, |name| std::env::var(name).ok())
    }

    fn parse_with(
        text: &str,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<ConnectionString> {
        let mut options = read_url(text).unwrap_or_else(|| read_pairs(text))?;
        options.retain(|_, value| !value.is_empty());
        let get = |name: &str| options.get(name).map(String::as_str);
        for (name, variable_name, default) in VARIABLES {
            let value = variable(variable_name).filter(|it| !it.is_empty() && get(name).is_none());
            ensure!(
                value.is_none_or(|it| Some(&*it) == default.or(get("user"))),
                "give {name} in it, since {variable_name} is set and is not read here"
            );
        }
        let [hosts, ports] = ["host", "port"].map(|it| get(it).unwrap_or("").split(',').count());
        ensure!(ports == 1 || ports == hosts, "it has {ports} ports for {hosts} hosts");
        ensure!(
            (get("sslrootcert"), get("sslmode")) != (Some("system"), Some("disable")),
            "sslrootcert=system asks for TLS, and sslmode=disable for none"
        );

        let mut parsed = ConnectionString::default();
        for (name, value) in &options {
            if let Some(value) = parsed.read(name, value)? {
                let escaped = value.replace('\\', r"\\").replace('\'', r"\'");
                parsed.for_driver += &format!("{name}='{escaped}' ");
            }
        }
        Ok(parsed)
    }

    /// Notes an option, and returns the value that the driver gets.
    fn read<'a>(&mut self, name: &str, value: &'a str) -> Result<Option<&'a str>> {
        match (name, value) {
            ("sslmode", "verify-ca" | "verify-full") => {
                self.accepts_any_name = value == "verify-ca";
                return Ok(Some("require"));
            }
            ("sslmode", "allow") => return Ok(Some("prefer")),
            ("sslrootcert", "system") => self.trust = Some(Trust::System),
            ("sslrootcert", _) => self.trust = Some(Trust::File(value.into())),
            // These ask for what is done anyway, or concern only how psql prints.
            ("gssencmode", "disable" | "prefer")
            | ("sslsni", "1")
            | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
            | ("target_session_attrs", "any" | "read-write" | "primary")
            | ("sslcompression" | "client_encoding" | "fallback_application_name", _) => {}
            ("gssencmode" | "sslsni" | "ssl_min_protocol_version" | "target_session_attrs", _) => {
                bail!("{name}={value} is not supported")
            }
            ("passfile", _) => bail!("give --password-file in place of passfile"),
            _ => {
                let is_word = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
                ensure!(is_word, "it has an option that libpq lacks");
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
}

fn read_pairs(mut text: &str) -> Result<Options> {
    let mut options = Options::new();
    while !text.trim().is_empty() {
        let captures = PAIR.captures(text).context("it must be a URL, or have name=value pairs")?;
        let (pair, [name, value]) = captures.extract();
        options.insert(name.into(), ESCAPE.replace_all(value, "$1").into());
        text = &text[pair.len()..];
    }
    Ok(options)
}

/// It returns nothing if the text is no URL.
fn read_url(text: &str) -> Option<Result<Options>> {
    let parts = URL.captures(text)?;
    Some(read_parts([1, 2, 3, 4, 5].map(|it| parts.get(it).map_or("", |it| it.as_str()))))
}

fn read_parts([user, password, addresses, dbname, parameters]: [&str; 5]) -> Result<Options> {
    let mut hosts = Vec::new();
    let mut ports = Vec::new();
    for address in addresses.split(',') {
        let parts = HOST.captures(address).context("a host's brackets are misplaced")?;
        hosts.push(parts.get(1).or(parts.get(2)).map_or("", |it| it.as_str()));
        ports.push(parts.get(3).map_or("", |it| it.as_str()));
    }
    let [hosts, ports] = [hosts, ports].map(|it| it.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", dbname),
    ];
    for parameter in parameters.split('&').filter(|it| !it.is_empty()) {
        pairs.push(match parameter.split_once('=').context("a parameter has no value")? {
            ("ssl", "true") => ("sslmode", "require"),
            pair => pair,
        });
    }
    let decode = |it| anyhow::Ok(percent_decode_str(it).decode_utf8()?.into_owned());
    pairs.into_iter().map(|(name, value)| Ok((decode(name)?, decode(value)?))).collect()
}

#[cfg(test)]
mod tests {
    use tokio_postgres::Config;
    use tokio_postgres::config::{Host, SslMode};

    use super::*;

    fn parse(text: &str) -> Result<ConnectionString> {
        ConnectionString::parse_with(text, |_| None)
    }

    #[test]
    fn both_forms_take_libpqs_options() {
        for text in [
            r"host=db sslrootcert = '/my ca\'s.pem' password='a? sslmode=disable' gssencmode=disable
              sslmode='verify-ca' user=shop",
            r"client_encoding=UTF8 host=db sslrootcert=/my\ ca\'s.pem user=shop sslmode=verify-ca
              password=a?\ sslmode=disable",
            "postgres://shop:a?%20sslmode=disable@db?sslrootcert=/my%20ca's.pem&sslmode=verify-ca",
        ] {
            let parsed = parse(text).unwrap();
            let config: Config = parsed.for_driver.parse().unwrap();
            assert_eq!(config.get_user(), Some("shop"), "{text}");
            assert_eq!(config.get_password(), Some(&b"a? sslmode=disable"[..]), "{text}");
            assert_eq!(config.get_ssl_mode(), SslMode::Require, "{text}");
            assert!(parsed.accepts_any_name, "{text}");
            assert!(matches!(parsed.trust, Some(Trust::File(it)) if it == *"/my ca's.pem"));
        }
    }

    #[test]
    fn the_last_mode_counts_and_what_is_not_built_is_refused() {
        assert!(!parse("sslmode=verify-ca sslmode=verify-full").unwrap().accepts_any_name);
        let only_ours = parse("postgres://shop@db/shop?sslrootcert=system").unwrap();
        assert!(only_ours.for_driver.parse::<Config>().is_ok());
        assert!(parse("gssencmode=require").is_err());
        assert!(parse("sslcert=me.pem").unwrap().for_driver.parse::<Config>().is_err());
    }

    #[test]
    fn the_hosts_and_ports_are_those_that_libpq_would_use() {
        for (text, hosts, ports) in [
            ("host=a port=1 host=b port=2", &["b"][..], &[2][..]),
            ("host=a,b port=1,2 port=3", &["a", "b"], &[3]),
            ("host=a port=1 port=", &["a"], &[]),
            ("postgresql://u@a/d?port=2", &["a"], &[2]),
            ("postgresql://u@a:1/d?host=b", &["b"], &[1]),
            ("postgresql://a/d?user=u@b", &["a"], &[]),
            ("postgresql://u@a,[::1]:2/d", &["a", "::1"], &[5432, 2]),
        ] {
            let config: Config = parse(text).unwrap().for_driver.parse().unwrap();
            let hosts = Vec::from_iter(hosts.iter().map(|&it| Host::Tcp(it.into())));
            assert_eq!((config.get_hosts(), config.get_ports()), (&hosts[..], ports), "{text}");
        }
    }

    #[test]
    fn what_libpq_refuses_or_would_read_otherwise_is_refused() {
        for text in [
            "host=a,b,c port=1,2",
            "host=a sslrootcert=system sslmode=disable",
            "host=a stray",
            "host='a",
            "host=a target_session_attrs=standby",
            "postgresql://a/d?port%3D1%20host=b",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
        let with_port =
            |text| ConnectionString::parse_with(text, |it| (it == "PGPORT").then(|| "2".into()));
        assert!(with_port("host=a").is_err());
        assert!(with_port("host=a port=1").is_ok());
    }
}
