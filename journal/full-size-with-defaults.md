# Two billion rows with default settings

## The question

Does the cluster hold the target with default settings, and what limits it? The block cache, the memory budget and the epochs had never run at this size.
Only the full size shows whether 150 M rows fit a node's default memory and its disk, and what a search costs when its leaves are large and far apart.
