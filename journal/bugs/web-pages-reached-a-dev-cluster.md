# Any web page could use a cluster on its visitor's machine

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A cross-site POST pinned snapshots and vouched, and a request under a rebound DNS name read every row (`web_page_reaches_a_dev_cluster`).

**Cause.** Neither `Host` nor `Origin` was checked.

**Fix.** A port on loopback refuses a `Host` that is not `localhost`, an IP address or the name that it was configured with. Every port refuses an `Origin` that differs from `Host`, and a request for
anything but the public routes that `Sec-Fetch-Site` says is another site's.

**Test.** `another_sites_page_is_refused`, and `only_a_loopback_port_can_be_open_or_minds_its_name`.

**Cost.** A proxy in front of a loopback port must rewrite `Host`, and then also `Origin` if the console is used through it.
