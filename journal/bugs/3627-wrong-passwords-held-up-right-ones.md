# B3627: while a node was silent, wrong passwords held up right ones at the proxy

**Who found it.** A model that tested the clients. With one machine of three silent, and 32 connections trying an old password, the first login with the new one took 2 to 5 s, or got `CLUSTERDOWN`.

**Cause.** There were three. A login that two nodes had denied still waited for the third. The proxy asked about one login at a time, even about equal ones.
And each stranger kept its turn in the lobby while it waited, so it was charged 100 ms of the time that all who log in must share.

**Fix.** Once most seeds have denied a login, the others get 1 s. Equal logins share one question, and a question gives up its turn after 100 ms. A stranger whose question another has already asked waits outside its turn in the lobby.
The first to ask is still charged, so a flood of different wrong passwords is rationed as before.

**What failed.** The first two causes came from reading the code, and were fixed first. Wrong passwords then got `WRONGPASS`, but the right login still took 1.7, 2.0 and 4.2 s. With the third fixed, it took at most 0.2 s in three runs.

**Cost.** While a node is silent, up to ten questions can be under way at once. A client that most seeds deny no longer waits for over 1 s for one that would admit it.

**Test.** `dispatch.TestADeniedDialDoesNotWaitForASilentSeed`, `forward.TestALoginThatWaitsForASilentNodeHoldsUpNoOther` and `front.TestStrangersWhoAwaitTheSameAnswerAreNotChargedForThat`.
