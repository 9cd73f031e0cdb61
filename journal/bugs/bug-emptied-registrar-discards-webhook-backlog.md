# One replaced disk discarded a webhook backlog of over 36 h

Found by independent testing of the control API. After an outage of 40 h and one empty disk, the webhook got 0 of 10 events, and nothing was counted as dropped.

**Cause.** The emptied member skipped events of over 36 h but recorded the peers' positions, and then advertised these as delivered.

**Fix.** The age rule existed so that no member restores what it has trimmed. It now applies only to events that are no later than the last one that this log has trimmed. A copy of a trimmed log also reports `has_expired_events`.

**Test.** `EventTransferTest.EmptiedMemberCopiesAndDeliversABacklogOf40Hours`; `MembersThatCopyEachOtherRestoreNoTrimmedEvent` guards the rule's purpose.
