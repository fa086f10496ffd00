# A search of many rounds was charged for frames that had been freed

Harm: broken promise
State: fixed

**How it showed.** A lone search with a `min_doc_count` of 0 below a `composite` was charged about 10 MiB more each second, and was refused with 429 at 250 MiB.

**Cause.** A request is charged for what its task allocates, less what that frees. A connection's own task frees the queue of frames to send, and may keep the buffer that a reply was read into.

**Fix.** Neither is charged or credited to the caller. The queue has a limit of its own.

**Test.** `a_sender_is_not_charged_for_what_the_writing_task_will_free`.

**Cost.** None. A search is still charged for what its own node's leaf adds to the caches.
