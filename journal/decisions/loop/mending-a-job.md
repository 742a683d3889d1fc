# Cancelling and mending a job

## Problem

A user's job can throw or never end. The coordinator already retried a failed window, but nothing could stop a loop short of
stopping the nodes, and ingest with them. And a loop that never ends gets cut every 5 s. After a restart with a mended jar,
the new code would have resumed from the old code's loop state.

## Cancelling

Cancelling reuses the retry: the coordinator makes a new plan without a cut, which ends the attempts and rolls them back, and
then starts no batch. The flag is in the coordinator's memory only. Storing it would have changed the control record, and made
every repair need a `resume` after the restart. The price is that a new coordinator runs a cancelled job again, which costs
time and never an answer.

## Two builds in one loop

| Option | Against |
|---|---|
| a hash of the jar in each cut's header | a new stored format, and it misses two nodes that run different jars |
| never resume from a cut after a change of coordinator | long loops lose their cuts just when they need them |
| every superstep contributes the hash to a minimum and a maximum | two more longs on each barrier |

The last was chosen. Aggregates cross nodes and are saved with a cut, so one comparison covers both cases, with no change to
the engine. A mismatch fails the attempt, and a failed attempt is already retried without its cut.

It left one hole, found by reading: a cut of a second loop, restored into a mended job that has only one, threw outside the
guard around the job's code. That now fails the attempt too.

## Killing a node inside a loop, in a test

The Graphalytics loops last milliseconds, so a signal from outside would almost never land inside one. The test's own job
wraps the examples, and halts its JVM in superstep 3 when it finds a file. It also picks the example by the window's number,
so two clusters check all 16 outputs.
