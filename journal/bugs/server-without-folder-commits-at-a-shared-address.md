# A server that had lost its folder took commits if its successor had the same address

Harm: loss
State: fixed
Found by: an independent tester of the fixes to failover (a model)

**How it showed.** It was found by reading. In the test, a copy without the `snapdex` folder acknowledged a `DELETE` beside the holder.

**Cause.** It only compared its configured address with the holder's.

**Fix.** Most voters must reach this very process there, once in each epoch.

**Test.** `a_server_that_has_lost_its_folder_takes_no_write_while_another_answers_at_its_address`.
