# Smaller and rarer images

## Problem

At 2.1 billion accounts on 25 machines, a link of 24 bytes caused 1,030 bytes of disk writes while new accounts were loaded, and 680 under live
traffic with faults. Local copies took 100 bytes of disk for each account, which filled the disks so far that standbys gave way to the ledgers.

An [image](state-in-pages.md) was a copy of all pages, the hash index included. Both the owner and the standby rewrote it whenever the journal had grown by an eighth of
its size, which is 16 bytes of image for each byte of journal. A standby on disk also copied every record into a local *tail*.

## Options

The first three were judged on paper.

| Option | Verdict |
|---|---|
| Write only the pages that have changed | Rejected. Updates and the index's insertions are spread at random, so a window changes nearly every page. |
| A standby in memory keeps no image | Rejected. A start of all nodes would then depend on the owner's image alone, and so would a standby that has to give up its memory. |
| Keep the tail, and write images rarely | Rejected. The ledgers hold the same records, and once replay was fast, reading them locally saved little. Without a tail, a standby on disk reads nothing between two images. |
| Packed rows without the index | Built. An image has a third of its size, and loading it costs processor time. |
| Keep only one of the two images close to the journal | Built. A failover and a start of all nodes use the standby's. The owner's only shortens its own return, for which nobody waits. |
| Let images fall further behind during a bulk load | Built. An image that is outdated within two minutes is not worth its writes. |

A standby's image is now rewritten after growth of a quarter, and an owner's after twice its size. Both shares are of the packed size.

## Packing

Journals, images, archives and scratch files share one layout for rows. Each column is a base and two runs of bits, because an address holds a partition and a slot. A
column may also have one common value, such as a giant's root, which takes one bit a row. Rows of different kinds get separate columns, since a root's size and a child's
parent have nothing in common. This replaced packing by differences. It took a new account from 45 bytes of state journal to 33, and a single field can be read without
unpacking its block. The earlier layouts are still read, and `RowsTest` has samples that earlier releases wrote.

An archive's blocks go into the journal as they are, and replay copies them. They had been unpacked and packed again on both sides.

## Building the index

With the index left out, entering the rows one at a time was most of a restore, at 75 ns each, nearly all of it cache misses. The index is now built once, after the replay. An eighth of
the rows at a time is sorted by its page of buckets, and each page is filled in the heap, which takes 20 ns a row. The price is that rows no longer enter in the order
of their slots, so a roll-back to before that moment builds the index again.

## What it gave, and what it cost

Three local nodes of `--memory 2500m` with one partition each shared four cores. `windlass bench manual --preload 30000000 --preload-links 1200000 --links 1200000
--windows 8` ran once on each build, on a cluster with `--keep-links 3`, and checked every answer. A partition then had 11.4 million accounts. The later build also
writes ledgers once instead of twice and stores less of the forest, so not all of the gain is that of images.

| | `d7ed311` | `1c2d919` |
|---|---|---|
| Bytes written for a link: loading; afterwards | 788; 709 | 192; 176 |
| Local copies, bytes for an account | 115 | 48 |
| One image | 357 to 405 MiB | 135 MiB |
| One state journal | 436 to 448 MiB | 273 MiB |
| Replaying that in a new process, with no local copy | 10.8 to 11.9 s, or 41 MB a second | 2.8 to 3.2 s, or 97 MB a second |
| Loading an image in a new process, with its index | **0.4 to 0.8 s** | **1.9 to 3.0 s** |

The last row is the cost. The files were in the page cache, which favours the larger image, and the JVM had compiled nothing yet. A node with eight partitions and two cores
took 1.2 to 1.6 s for each of its last five, up to three at a time. A profile of that start was flat: 31% of the Java samples built indexes, and 31% unpacked rows.
A failover to a standby in memory loads nothing, so this matters for a start of all nodes, and for standbys on disk in a cluster that is more than about 40% full.
