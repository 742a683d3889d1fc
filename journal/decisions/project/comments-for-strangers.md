# Comments for strangers

**Problem.** A reviewer of 0.6.0 understood half of twenty random comments. The goal was 18 of 20, and every sentence of the README and the known issues.

**Method.** A seeded script draws twenty comments from the main code that has changed since 0.6.0, each with a few lines around it. A reader who has not seen the code explains them in writing, with only the glossary.
The reader then checks those explanations against the code. Each reading had a new reader and a new sample. The readers were models, and scored themselves, so the scores are model-labelled.

| After | Comments understood | Of those, right guesses | Sentences missed: README; known issues |
|---|---|---|---|
| The manual's rewrite, and comments mended where work touched them | 17 | not counted | 4 passages were reworded |
| About 4,100 comments rewritten, chosen by their age and by patterns | 17 | 5 | 0; 2 |
| Every comment of the seven largest modules read, about 3,700 more rewritten, and the code's words added to the glossary | 18 | 4 | 0; 5, with guesses counted |

Each miss was rewritten afterwards, and nobody has read those rewrites yet.

- **Choosing comments by pattern gained nothing that twenty samples can show.** Most misses were plain words in a private sense, such as *turn*, *mark* or *rows*, which no pattern finds.
- **Twenty is a small sample.** Scores of 17 and 18 cannot be told apart, so the true share may be anywhere from about 70 to 98%.
- **Rewriting has a risk.** Many rewrites were checked only against the lines around them. One comment in the last sample was misleading.
