# Scratch files grew for as long as a sender stayed ahead

**Found by** the tester of the later mends (a model), on a real node.

**How it showed.** A sender stayed six windows ahead of the one that it held. With a steady 41 MiB of waiting input, scratch files grew by 3 MiB with each window.

**Cause.** A partition's waiting input had one file, which was freed only when none of it waited any more.

**Fix.** Once half of the file is free, new input goes to a second one, and each batch takes as much of the first one's rest along. So the files stay within about four times the most that has waited, and no step copies much more than a batch or two.
A file for each window would have been simpler, but sparse history has thousands of windows waiting. Files that are only freed when empty would each be kept by one link for a far window.

**Test.** `WaitingInputTest.scratchSpaceLevelsOff…`, also with rows that are damaged when they are moved.

**Cost.** Such a sender's input is written to scratch files up to twice.
