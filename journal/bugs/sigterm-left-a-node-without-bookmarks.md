# A node that survived SIGTERM saved no more bookmarks, and one that ended could spoil an emptied folder

Harm: lost commit
State: fixed

**How it showed.** A node that was the first process of its container ran on after SIGTERM, and its `feed-cursor` never changed again. It could then not show a later rollback of the stores.
And a node whose folder was emptied just before SIGTERM refused that folder at its next start, since it held `feed-cursor` and nothing else.

**Cause.** The node closed its bookmark, and raised the signal again in order to end. The kernel discards that signal for the first process of a namespace, and for one that was started with it ignored.
The last save was made whether or not the file was still there.

**Fix.** The node exits with status 143 if the signal has not ended it. The last save only replaces a file that exists.

**Test.** In `tests/suite/store_histories.rs`: `a_node_ends_on_sigterm_although_it_was_started_with_the_signal_ignored` and `a_node_that_is_terminated_leaves_no_bookmark_in_a_folder_that_has_been_emptied`.

**Cost.** A node can no longer be made to ignore SIGTERM.
