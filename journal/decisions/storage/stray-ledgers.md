# Finding ledgers that no manifest names

## Problem

A journal creates a ledger and then enters it in its manifest. A crash, a takeover or a lost answer in between left a
ledger that nobody would ever delete. In the simulation, with 15% of the store's calls failing, a journal that needed six
ledgers had eight.

## Options

| Option | Trouble |
|---|---|
| Delete the ledger when the manifest's update fails | It does not cover a crash, and it is unsafe. The update may have landed, with its answer lost, just before another node took over. That node needs the ledger. |
| Reserve the id in the manifest first | A paused writer can create the ledger after its successor has deleted the reservation. It also adds a write to every failover. |
| Let the coordinator compare all ledgers with all manifests | It reads the whole catalog, and needs an age limit to spare ledgers that are about to be entered. |
| Record the owner in the transaction that creates the ledger | Chosen. It costs a fifth znode for each ledger, and one for each journal. |

A journal lists its ledgers when it first collects garbage, and every ten minutes: 27 small reads a second for 16,000
journals. It does not delete what it finds, but enters it in the manifest as garbage. That write is the fence. If it
succeeds, nobody had taken over when the list was read, so no later writer's ledger is on it. No clock decides what is deleted.

## What the test found

A writer that knew it had been replaced still created a ledger for each attachment that it tried: 599 ledgers where 7 were
needed. It now checks first.

Strays that 0.2.0 left have no owner, and stay. Each is a header of three bytes and four znodes.
