# One rule for the end of a ledger

## Problem

Three scripts lost acknowledged links on 0.7.0, each with two disks that lose their last moment: [a dropped notary](../../bugs/storage/dropped-notary-not-asked.md), [a paused one](../../bugs/storage/seen-receipt-forgotten.md), and [none at all](../../bugs/storage/three-nodes-lose-last-links.md).
`SealRule` judged the copies, and a veto then asked the notary. The veto had less patience than the rule, and no memory.

## The rule

`SealRule.mayEnd` takes the copies' votes and one of seven states of the receipt. The less the copies know, the more the notary counts.

| The copies that deny the entry | The ledger ends unless |
|---|---|
| include a witness | there is a receipt, or the notary's answer is on its way |
| have all restarted, and no copy is silent | the same, or the notary has been silent for under 20 s |
| are two that have restarted, and the third is long silent | the same, or the ledger has no notary |

The notary is asked at the first denial, in every try. So its 20 s run beside the third copy's, and a receipt is stored long before anybody would give up.

## Options

Only the chosen ones were built. The others were reasoned through, so they have no numbers.

| Option | Verdict |
|---|---|
| Only stop skipping a slow notary | It mends the first script, and leaves the pause and the cut. |
| Without a witness, wait for the third copy or the notary without limit | The safest. But a notary is usually the ledger's writer, whose ledgers lie on many nodes. Almost any two machines that stay dead after a power cut would then stop a large cluster until an operator acts. The loss that remains takes four faults, as promised. |
| Always wait for the third copy | [Built and taken back](the-last-two-seconds.md#the-wait-for-the-third-copy) earlier, for the same reason. |
| **Wait for it only where there was no notary** | Chosen. Three nodes take no links without the third anyway. |
| Take a clean stop as proof that a disk lost nothing | It would let two of three nodes answer reads after a planned stop. It needs another mark on disk, for a rare case. |
| Store a seen receipt in the note `confirmed` | Deleting the notary's file of ends, the documented way to give entries up, would no longer work. |
| **Store it in a note of its own** | Chosen. The notary can take it back by answering that it has none, but only if no copy is silent. |

## A test that had to change

`BadDiskTest.aLostOrShortenedFileCutsNoLedgerShortWhileAnotherNodeIsDown` required two of three restarted nodes to seal without the third. That is the twin of the loss, with the same bytes on both disks, so no rule can pass it and `norDoTheyInAClusterOfThree`.
It now requires the wait, and then every entry. `ReceiptsTest.besideANotaryTwoCopies…` has its old course on four nodes.
