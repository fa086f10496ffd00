# A paused node undid later settings and drains

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** While one node was paused, an operator ran `settings`, `drain` and `cleanup --off`, and then reversed each. When the node resumed, the first commands took effect again (`a_paused_node_undoes_later_settings_and_drains`).

**Cause.** The command sent its request to a second node when the first was slow. [The same mistake in `adopt`](failed-adopt-ran-later.md) had been fixed only for requests that are not idempotent. But a late copy of any change can undo a later one.

**Fix.** These commands, `remove` and `detach` also first find a node that answers, and send their request only there.

**Test.** `no_command_leaves_a_change_with_a_silent_node`.

**Cost.** If the chosen node fails meanwhile, the command says that its outcome is unknown, and has to be run again.
