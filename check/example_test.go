package check_test

import (
	"context"
	"fmt"
	"sync"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// Record what the clients of any store do, and check it.
func Example() {
	var store sync.Map
	var rec history.Recorder
	var clients sync.WaitGroup
	for i := range 100 {
		v := fmt.Sprint(i)
		clients.Go(func() { rec.Set("k", v, func() error { store.Store("k", v); return nil }) })
		clients.Go(func() {
			rec.Get("k", func() (string, bool, error) { v, ok := store.Load("k"); return fmt.Sprint(v), ok, nil })
		})
	}
	clients.Wait()
	fmt.Println(check.Ops(context.Background(), rec.Ops(), check.Options{}))
	// Output: valid: one order explains all 200 operations on 1 key. <nil>
}
