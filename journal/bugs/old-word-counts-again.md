# A word from an earlier outage let a refused primary commit again

Harm: loss
State: fixed
Found by: an independent tester who checked a record of clients' requests (a model)

**How it showed.** The server was deposed and refused, was restarted out of the nodes' reach, and took commits.

**Cause.** The waiver was only compared with the present standing, and its file stayed.

**Fix.** A refusal ends the waiver on disk.

**Test.** `an_operators_word_does_not_outlast_the_maps_refusal`.
