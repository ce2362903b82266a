# B1951: turning the archive off dropped its last second

**Who found it.** The archive's author. It was never in a release.

**How it showed.** After `SET`, `tappet config URL archive off` and `tappet restore --at latest`, the key was missing. An operator who retires a cluster would do just that.

**Cause.** The nodes dropped what they had yet to store as soon as the map changed.

**Fix.** The node that takes the call first waits until the archive has a cut from after the call began. After 5 s it goes ahead and logs a warning, since an archive whose place has failed must be able to end.

**Test.** `archiving.TestTurningTheArchiveOffKeepsItsLastSecond`.

**Cost.** The command takes about a second.
