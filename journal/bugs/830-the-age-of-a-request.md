# B830: One fast clock starved the journeys of its node

A model that tested power cuts and clocks found this. With one clock of three 5 s ahead, 16 of 18 requests across groups at that node got `UNCERTAIN`, while others borrowed the same key freely.

## Cause and fix

A request took its age from its leader's own clock, so it was always younger than every loan, and was always declined. It now takes it from [the agreed time](../agreed-time.md).

## Test

`group.TestARequestsAgeGoesByTheAgreedTime` fails without the fix. The tester's script passes.

## Cost

It costs nothing beyond [B819](819-one-clock-dates-streams.md).
