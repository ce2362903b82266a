package dispatch

import "sync/atomic"

// retryBudget keeps retries from adding to an overload. Once the savings are
// spent, only one refused call is retried for every ten that were done.
type retryBudget struct{ debt atomic.Int64 }

const (
	retryCost       = 10
	earningBytes    = 512    // of a reply count as one more call, since a refusal costs a node far less than a large reply
	retriesSavedMax = 50_000 // covers the backlog of a failover at the peak
)

func (b *retryBudget) earn(replyBytes int) {
	if b.debt.Load() > 0 {
		b.debt.Add(-1 - int64(replyBytes/earningBytes))
	}
}

// Spend is part of retry.Budget.
func (b *retryBudget) Spend() bool {
	if b.debt.Load() >= retriesSavedMax*retryCost {
		return false
	}
	b.debt.Add(retryCost)
	return true
}
