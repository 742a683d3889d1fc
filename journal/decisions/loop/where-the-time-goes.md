# Where the time goes

## The question for many machines

On one 32-core machine a link is readable within 1.05 s at the 99th percentile. Twelve eight-core machines needed 3 to 6 s for a million links a second, while half of their cores were idle.
One machine has no network and no other tenants, and cannot hold 2 billion accounts. So only separate machines can tell: **which step of a window takes that time, which machines do the others wait for, and why?**
Twelve machines answer that for the target's rates. Fifty, which have the target's 400 cores, are the fewest that we expect to hold the brief's 2 billion accounts.
