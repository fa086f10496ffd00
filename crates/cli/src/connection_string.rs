//! The options of libpq's connection strings that the driver does not know.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail};
use percent_encoding::percent_decode_str;
use regex::Regex;

use crate::tls::Trust;

/// `name = value`, where the value may be quoted and may have escapes.
static PAIR: LazyLock<Regex> = LazyLock::new(|| {
    let pair = r"(?s)([^\s=]+)\s*=\s*(?:'((?:\\.|[^\\'])*)'|((?:\\.|[^\\\s])+))";
    Regex::new(pair).expect("it is valid")
});
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?s)\\(.)").expect("it is valid"));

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
        let mut parsed = ConnectionString::default();
        let is_url = ["postgres://", "postgresql://"].iter().any(|it| text.starts_with(it));
        parsed.for_driver =
            if is_url { parsed.read_url(text)? } else { parsed.read_pairs(text)? };
        Ok(parsed)
    }

    fn read_url(&mut self, url: &str) -> Result<String> {
        // A password may have a question mark.
        let hosts = url.find('@').unwrap_or(0);
        let Some(mark) = url[hosts..].find('?').map(|at| hosts + at) else { return Ok(url.into()) };
        let mut kept = Vec::new();
        for pair in url[mark + 1..].split('&').filter(|it| !it.is_empty()) {
            let (name, value) = pair.split_once('=').context("a parameter has no value")?;
            kept.extend(self.read(name, &percent_decode_str(value).decode_utf8()?, pair)?);
        }
        Ok(format!("{}?{}", &url[..mark], kept.join("&")))
    }

    fn read_pairs(&mut self, text: &str) -> Result<String> {
        let mut kept = String::new();
        let mut end = 0;
        for captures in PAIR.captures_iter(text) {
            let (pair, [name, value]) = captures.extract();
            let place = captures.get_match().range();
            kept += &text[end..place.start];
            kept.extend(self.read(name, &ESCAPE.replace_all(value, "$1"), pair)?);
            end = place.end;
        }
        Ok(kept + &text[end..])
    }

    /// Notes an option, and returns what the driver gets in place of its `pair`.
    fn read<'a>(&mut self, name: &str, value: &str, pair: &'a str) -> Result<Option<&'a str>> {
        match (name, value) {
            ("sslmode", _) => {
                self.accepts_any_name = value == "verify-ca";
                return Ok(Some(match value {
                    "verify-ca" | "verify-full" => "sslmode=require",
                    "allow" => "sslmode=prefer",
                    _ => pair,
                }));
            }
            ("sslrootcert", "system") => self.trust = Some(Trust::System),
            ("sslrootcert", _) => self.trust = Some(Trust::File(value.into())),
            // These ask for what is done anyway, or concern only how psql prints.
            ("gssencmode", "disable" | "prefer")
            | ("sslsni", "1")
            | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
            | ("sslcompression" | "client_encoding" | "fallback_application_name", _) => {}
            ("gssencmode" | "sslsni" | "ssl_min_protocol_version", _) => {
                bail!("{name}={value} is not supported")
            }
            ("passfile", _) => bail!("give --password-file in place of passfile"),
            _ => return Ok(Some(pair)),
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use tokio_postgres::Config;
    use tokio_postgres::config::SslMode;

    use super::*;

    #[test]
    fn both_forms_take_libpqs_options() {
        for text in [
            r"host=db sslrootcert = '/my ca\'s.pem' password='a? sslmode=disable' gssencmode=disable
              sslmode='verify-ca' user=shop",
            r"client_encoding=UTF8 host=db sslrootcert=/my\ ca\'s.pem user=shop sslmode=verify-ca
              password=a?\ sslmode=disable",
            "postgres://shop:a?%20sslmode=disable@db?sslrootcert=/my%20ca's.pem&sslmode=verify-ca",
        ] {
            let parsed = ConnectionString::parse(text).unwrap();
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
        let parse = ConnectionString::parse;
        assert!(!parse("sslmode=verify-ca sslmode=verify-full").unwrap().accepts_any_name);
        let only_ours = parse("postgres://shop@db/shop?sslrootcert=system").unwrap();
        assert!(only_ours.for_driver.parse::<Config>().is_ok());
        assert!(parse("gssencmode=require").is_err());
        assert!(parse("sslcert=me.pem").unwrap().for_driver.parse::<Config>().is_err());
    }
}
