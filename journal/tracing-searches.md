# Tracing every search

A search that took 9 s left no line in any log. Histograms said that some searches waited, but not which, or for what. A search costs about 300 µs, so whatever records it may cost only a few.

## Options

| | |
|---|---|
| Collect `tracing` spans in a layer, and print those of slow searches | Not built. Every span would be stored for every search, and a leaf's times would still have to come back in its reply. Spans exist, but only at `debug`. |
| Trace a sample | Not built: the one slow search is the one that matters. |
| Copy the body into the list of tasks | Not built: it may have megabytes, and lacks the URL's parameters. The list wakes the search, which prints its own. |
| A task-local record of stages, with a few durations in each leaf's reply | Chosen. |

A loop of 100,000 empty searches through the monitor, with all their timers and counters, took 1.6, 1.9 and 2.7 µs each with one leaf request, and 11.4 to 12.8 µs with sixteen.
That is a debug build at `opt-level` 1 on an overloaded machine, so it is an upper bound. It leaves out encoding the durations. No whole benchmark was compared.

## What trying it showed

- The first version had one figure for a leaf's time on a core. It found a planted sloppy phrase at once (2,872 of 2,899 ms), but could not have said whether a query or its aggregations were at fault. The engine now announces its phases. Matching is lazy, so some of it counts as aggregating.
- A search that times out gets no reply, and so no breakdown, just when one is wanted. So a leaf logs the requests that end unanswered. One that never left the queue is still not logged there.
- A cancelled search has an error of its own, and a 400. Clients retry a 503 on another node.

## Pins of dropped indexes

Releasing a pin with its index is the obvious rule, but a pin also serves other indexes and `SET TRANSACTION SNAPSHOT`, so a running report would fail. It is released only after 30 s without use as well.
The stand-in keeps its pins in its log, and is left as it was.
