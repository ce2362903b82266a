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
	ops, err := rec.Ops()
	if err != nil {
		panic(err)
	}
	fmt.Println(check.Ops(context.Background(), ops, check.Options{}))
	// Output: valid: one order explains all 200 operations on 1 key. <nil>
}
