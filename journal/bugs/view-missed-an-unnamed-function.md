# A view's index missed a function that was called without its name

Harm: wrong answers
State: fixed
Found by: an independent tester of views

A view's identity had the functions whose names were in the bodies of those that it calls. One that was reached through an operator, a cast or a computed name could be replaced unnoticed.
So could an operator's function in a parsed body, a domain's check whose error a body catches, and the label of an enum that only a body names.

Depending on every function of the database would make each migration cost a rebuild. So `postgres/src/pg/views/reachable.rs` follows types as well as names: an operator or a cast counts only if its types are reached.
A computed name can reach anything, so a body with `EXECUTE` or the like is refused, and so is one in another procedural language. The words are not lexed, so one in a comment counts too.
