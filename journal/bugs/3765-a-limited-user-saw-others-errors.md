# B3765: a limited user saw words of others' errors

**How it showed.** A model that tried users' limits saw that `INFO errorstats` showed every user the first word of the errors that others' scripts had returned.

**Cause.** Errors are counted by their first word for the whole process, and a script may choose that word.

**Fix.** A user with limits gets an empty section, as it gets no list of databases. It costs such a user those figures.

**Test.** `front.TestALimitedUserSeesNoWordOfOthersErrors`.
