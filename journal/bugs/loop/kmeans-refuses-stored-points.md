# kmeans-refuses-stored-points

**Found by** the tester of the fixes to memory and limits (a model).

**How it showed.** Release 0.3.0 accepted a point at 1e200 and published it as a centre. After the upgrade that window was a 500, and every later one failed for good.

**Cause.** A [fix for sums that overflow](kmeans-keeps-dropped-centres.md) had put a bound into the constructor of `Point`. That also reads stored centres and accepted input.

**Fix.** Any finite point is valid again. A sum or a distance that would overflow is scaled by a power of two. The sum's negative count marks that, since nodes of 0.3.0 exchange the same messages and a new field would
not fit them. Sums that do not overflow are as before.

**Tests.** `KMeansTest.pointsWhoseSumsOverflow…` and `aPointWhoseSquaredDistances…`.

**Cost.** A node of 0.3.0 does not know the mark. During an upgrade, a window whose sums pass 1e308 can get a wrong centre from it, where it would have failed.
