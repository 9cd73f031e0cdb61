# A click in the dashboard stopped another stream, or cut another link

**Found by** independent testing of the pages.

**Symptom.** With the pointer on a row's Stop, the end of a stream above it moved the next row there, in 4 of 4 trials. The first notice moved the rows too, and the problems banner moved the link table by 35 px.

**Cause.** Only the sorting was held while the pointer was in a table. Removed and filtered rows, and text that appeared above the table, still moved the buttons.

**Fix.** While the pointer or the keyboard focus is in a table, no row is removed, hidden or sorted; the row of a stream that has left the list has no working Stop. The list's notices are below it, and the block above the link table keeps its height.

**Cost.** A new problem can need scrolling until the pointer leaves the link table. A touch screen has no pointer to hold the rows; the confirmation names the stream.

**Tests.** `test_stop_button_stays_under_the_pointer`, `test_cut_button_stays_under_the_pointer`.
