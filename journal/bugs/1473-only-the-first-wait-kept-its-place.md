# B1473: between their tries, only the first of several waits kept its place

**How it showed.** A model that tested the fix of [B1401](1401-a-wait-left-its-line.md) pushed three items as three waits ended their tries. A later `LPOP` got one in 12 to 15 cases of 100.

**Cause.** A try that came back while another waiter had claimed the key left its line, and was held behind later requests. And a forwarded pipeline was sent apart only if the very first waiter was absent.

**Fix.** It takes its waiter's place, and runs when its turn comes. With only that, 11 cases of 100 still failed (B1482). So any absent waiter now has a pipeline sent apart.

**Test.** `group.TestSeveralPopsKeepTheirPlacesWhicheverComesBackFirst`.

**Cost.** A pipeline that pushes to such a queue takes more round trips.
