# A cluster that would not stop

## Problem

On a slow build machine `ResizeIT` failed once: `windlass cluster` had not ended five minutes after SIGTERM. There was no log, only the stack of the waiting test and the class's times.

## How I knew

The class had taken 974 s, and had used about half of the processor time that it should have. A child's time counts only once it has been waited for, so the first cluster had never ended, and the test had waited five minutes for it twice.
So this was a hang, and no mere slowness.

I first suspected the lock on a pid file, a lost signal in the JDK's common pool, and a disk that held up a killed node. None could explain ten minutes. The JDK's source did.
`Process.onExit()` finds its process by the id alone. For a child that has been reaped, it waits for whichever process **or thread** has that id by now. The command asked for it only when it stopped, also for a node that the test had killed minutes before.
That machine has 32,768 ids, and a full run of the tests goes through them many times.

`ReusedProcessIdIT` gives a dead node's id to a stranger, in a namespace of its own. It hung in the same way.

## Options

| Option | Verdict |
|---|---|
| Wait longer in the test | The stranger may live for ever, and users would still have the hang. |
| Ask for `onExit` when the node starts | Chosen for the command, which asks then anyway. |
| Poll `isAlive`, which also compares the start time | Chosen for tests, as `Exits`. The harness asks `isAlive` first. |

The same mistake was in the harness of the benchmarks and the checker, and in the fixture through which every test ends a command. A wait just after killing a live process is safe, and those stay.
