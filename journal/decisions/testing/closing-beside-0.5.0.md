# Closing and repairs during an upgrade from 0.5.0

**Question.** The new rules of closing, and repairs in parts, had hardly run beside nodes of 0.5.0.

Five nodes with windows of 1 s were upgraded in turn, under two plain senders, a writer and changes of tags. Before each step, 12,000 accounts were retracted through an old node. After it, another node was paused for 5 s.
In two runs, none of 858,000 links was late, and every retraction was applied. The second run's last labels were exact.

- **A wrong guess.** The check first missed 276 accounts. Each had been retracted, and then lost its only later link to another retraction. The interface has those unseen, so the check was wrong. The first run's record was not kept for a second look.
- **Lag** grew to 52 and 66 s, and ended with the last step. In shorter runs of three steps it reached 34 s when mixed, 54 s on 0.5.0 alone, and 1 s on 0.6.0 alone. So it comes from the old rules, and not from the mixture.
