# B3010: warm pools are taken for a flood

This bug is open. No fix has been tried.

**How it shows.** A model that tested crowds of connections showed it on release 1.2.0. Forty hosts start with go-redis's `MinIdleConns` at 200, and the node treats them as a flood. Their 8,000 connections take over 50,000 dials, requests wait over 10 s, and some fail, where Valkey fails none.

**Cause.** Connections that have not logged in share a small allowance, and these pools open thousands before they send anything.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
