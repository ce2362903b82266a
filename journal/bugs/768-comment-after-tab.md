# B768. A comment after a tab became part of a path

**Found by:** a model that tested the operator's tools.

**How it showed.** The node made a directory of that whole name, and started there empty.

**Cause.** The check looked only for a space before the `#`.

**Fix.** It looks for any white space.

**Test:** `TestAPathWithACommentIsRefused`.

**Cost.** Nothing.
