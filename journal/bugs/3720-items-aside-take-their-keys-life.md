# B3720: items that were kept aside could expire, or be dropped

**Who found it.** A model that read the code suspected it, and a test showed it.

**Cause.** An item whose key has got another type is pushed to `tappet:undelivered:…`. That push still had the first key's life, and the number of its pop. So the new key expired, and the number was compared with the trail of another slot, where a deletion could drop the item.

**Fix.** It is a plain push.

**Test.** `command.TestItemsThatAreKeptAsideHaveNeitherTheLifeNorTheTrailOfTheirKey`.
