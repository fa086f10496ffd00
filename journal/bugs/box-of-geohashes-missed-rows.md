# A box of geohashes missed rows

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** A `geo_bounding_box` from `u` to `u` found no rows, where OpenSearch found eight.

**Cause.** Each corner was read as a point, which for a geohash is its cell's south-west corner. The oracle shares the parser.

**Fix.** The top and right edges come from the cell's north-east corner.

**Test.** `a_box_includes_the_whole_cells_of_its_geohashes` in `tests/suite/search_answers.rs`.

**Cost.** None.
