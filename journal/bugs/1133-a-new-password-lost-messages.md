# B1133: changing a publisher's password or role lost its confirmed messages

**How it showed.** Found by a model that tested the operator's tools. Up to 30 messages of transactions that had succeeded never came, and their subscriber stayed connected.

**Cause.** Both the relay and the report of its loss went under the publisher's login, which no longer worked.

**Fix.** It is that of [B955](955-messages-of-an-unanswered-request.md): the leader delivers what nobody has relayed, and needs no login. The script that found it then lost nothing.

**Test.** `publishing.TestMessagesOutlastTheirPublishersLogin`.

**Cost.** Such messages come about 3 s late, so they may follow those that are published under the new password.
