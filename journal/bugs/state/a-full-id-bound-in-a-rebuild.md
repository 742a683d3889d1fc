# A full id that was retracted during a rebuild joined all its neighbours

**Found by** two testers, which were models, on one node of 0.7.0 without faults.

**How it showed.** Forty devices were full from their first window, so none of their links bound. They were retracted while a rebuild ran. From its switch on, 120 to 150 customers without any link were in rings of 30.

**Cause.** Both forests share the table of full accounts, and a row there is reset when its account goes from the live forest. The rebuild reads links under an older cut, and judged the device's links by the reset row. Their removal had left no notes, since they had not bound. So the second forest's repair took out only the device.

**Fix.** Two parts, since a link can be read before the reset and judged after it.

- `LinksLeft.view` hides the links of every retraction that has taken effect, whatever cut is asked for. The store may drop them at any time anyway.
- A reset during a rebuild stores its date, and `Binding.admits` refuses earlier links. That covers the arrears, a suspended slice, and the probes of a suspended repair of the second forest.

**Other ways.** Keeping the id full until the switch changes published answers. Making retractions by name wait for rebuilds in clusters with caps would delay them by minutes. Noting links that do not bind would cost a note for each link of a junk hub, and the second forest would be wrong until its repair.

**Test.** `MeetingsTest.fullIdsGoAndComeBackDuringRebuilds`. Its first version passed without the fix: the device was its ring's label, so the ring was joined anew as a whole. The users' ids now sort first.

**Cost.** A row of about 30 bytes for each slot whose full id went during a rebuild, and a second lookup in `admits` once there is one.
