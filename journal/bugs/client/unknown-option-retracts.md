# An unknown option became an id

**Found by** the tester of a fraud team's work (a model).

**How it showed.** `retract --account X --dry-run` removed 10 of 10 links, and `tag T --add A --delete B` tagged B, both with the status 0.

**Cause.** picocli takes any word that is not one of the command's options for a value.

**Fix.** `UnknownOptions` runs before every command, and refuses a word that looks like an option and is none. That includes one with a word processor's dash.

**What did not do.** picocli has a setting for this. Its source shows that it also refuses `--add=-x`, which would leave such an id no way in.
The source showed a second fault: `-hub` was read as `-h` and more, and `--add=-hub` was refused. Short options no longer cluster, and `JoinedId` carries a joined id past the parser.

**Tests.** `UnknownOptionsTest`.
