# B3082: a second login kept the first one's channels

A model that tested the users and the audit log subscribed over RESP3 as one user, and then logged in as a limited one. It went on hearing the first channel.

**Cause.** Logging in did not look at the subscriptions, and later checks went only by the user who had subscribed.

**Fix.** Such a login gets `NOPERM`, and the connection stays as it was. When the users change, both logins must still allow all its topics. To end the subscriptions in place of the refusal would have lost messages in silence.

**Cost.** None.

**Test.** `front.TestASubscriberCannotKeepTopicsThatItsNewLoginMayNotHave`.
