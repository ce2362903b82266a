# B1770: an import dropped the name of the source's user

**How it showed.** A model that tried moving in as a platform team would gave `redis://user@host`, and the password in `TAPPET_SOURCE_PASSWORD`. The import logged in as the default user.

**Cause.** A lone word before the `@` was taken for a password, as redis-cli takes it, and the flag then replaced that.

**Fix.** If a password is given beside the URL, the lone word is the user.

**Test.** `imports.TestTheSourcesUserMayHaveItsPasswordBesideTheURL`.

**Cost.** None.
