# Two threads panicked in processes that then restarted themselves

Harm: crash
State: fixed

**How it showed.** Each was seen once, in recorded histories. After a `.rewrite` file of a running node was deleted, the thread that shrinks the Raft log panicked inside the log's library, and the node restarted a second later. A store that was restarting to set aside a folder of another history panicked with "Cannot drop a runtime in a context where blocking is not allowed", and was back in 0.2 s. No commit or answer was affected.

**Cause.** The library had copied the file's entries through its open descriptor, and then failed to delete it. It reports any error of a shrink by a panic, which we catch and treat as a failed disk.

A store starts a thread to shut down its sessions' runtimes. Linux refuses new threads while another thread of the process is in `execve`, which is how a store restarts. The runtime was then dropped with the thread's closure, on a thread of another runtime.

**Fix.** Deleting a log file that has gone already succeeds. If no thread can be started, the runtime is shut down without waiting. A disk that really fails during a shrink still makes the library print a panic, which is caught as before.

**Test.** `shrinking_saves_the_entries_of_a_file_that_was_deleted_while_it_was_open` and `a_runtime_shuts_down_although_no_thread_can_be_started`.

**Cost.** None.
