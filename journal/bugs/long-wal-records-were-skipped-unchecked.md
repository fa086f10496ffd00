# The relay skipped WAL by a header that it had not verified

Harm: wrong answer
State: fixed

**How it showed.** The length of a record in the WAL was changed before the relay read it. The relay waited for that much WAL, and saw no later commit.
With a wrong resource manager, it skipped the record and reported nothing.

**Cause.** A long record that does not concern the relay was skipped by the length and the resource manager in its header, and only a record's checksum covers those.
A wrong length could so hide the commits after the record, and a wrong resource manager a long commit.

**Fix.** The length must agree with the next page's header, and the record with its checksum, which is computed a page at a time. Otherwise PostgreSQL's reader
reads the record afresh. If that fails too, the indexes become stale, as for damage to any other record.

**Test.** `postgres::wal::a_long_record_with_a_wrong_length_is_not_believed` and `a_long_record_with_a_wrong_resource_manager_is_not_skipped`.

**Cost.** The relay now reads all of a long record once, and commits behind it wait for that. It still holds only one page. A new dependency, `crc32c`.
