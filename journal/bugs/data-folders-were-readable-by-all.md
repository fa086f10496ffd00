# Any local user could read the rows in a member's folder

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Another user found a row's text in a node's Raft log (`local_user_reads_data_folders`).

**Cause.** Folders were made with the usual umask.

**Fix.** A member closes its folder to the group and to others at every start, once it knows that the folder is its own. It warns if it cannot, as on a volume that another user owns. `dev` does the same for its logs.

**Test.** `dev_makes_a_secret_and_keeps_it_and_the_rows_from_other_users`.

**Cost.** A backup must be made by the folder's owner or by root.
