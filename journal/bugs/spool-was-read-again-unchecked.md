# A prepared transaction's changes were verified, and then read again unchecked

Harm: wrong answer
State: fixed

**How it showed.** A transaction of 30 MB was prepared and PostgreSQL was restarted. One byte of its spool went wrong while `COMMIT PREPARED`
was sending it again. The commit succeeded, and every replica then had, for good, a keyword that the table never had.

**Cause.** The relay read the file once for its checksum, and a second time for its frames. The kernel may read a page from the disk again in between.

**Fix.** The first pass keeps a checksum of each megabyte, and the second verifies each megabyte before any of it is used. A mismatch fails
that `COMMIT PREPARED`, which can be tried again. If the file is still wrong then, it counts as damaged, as before.

**Test.** `spool::tests::a_byte_that_goes_wrong_after_the_file_was_verified_is_never_returned` in `postgres/`.

**Cost.** Two more checksums of a spool that is sent again.
