package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client/booking"
)

//go:embed page.html
var page []byte

const visitor, visitorsHold = "you", 10 * time.Second

type site struct {
	desk  booking.Desk
	train booking.Train
	holds sync.Map // The visitor's latest hold of each seat.
}

func newSite(desk booking.Desk, train booking.Train, nodes *nodes) http.Handler {
	s, mux := &site{desk: desk, train: train}, http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.HandleFunc("GET /seats", s.watch)
	mux.HandleFunc("POST /hold/{seat}", s.hold)
	mux.HandleFunc("POST /buy/{seat}", s.buy)
	mux.HandleFunc("GET /nodes", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(nodes.describe(r.Context()))
	})
	mux.HandleFunc("POST /kill", func(w http.ResponseWriter, r *http.Request) { report(w, nodes.killLeader(r.Context())) })
	return http.NewCrossOriginProtection().Handler(mux)
}

// watch sends the browser the whole train, and then each change as it happens. Nothing here knows about failovers.
// If the watch ends, so does the response, and the browser asks again.
func (s *site) watch(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for update, err := range s.desk.Watch(r.Context(), s.train) {
		if err != nil {
			return
		}
		text, _ := json.Marshal(update) // It has only strings and numbers.
		fmt.Fprintf(w, "data: %s\n\n", text)
		if http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

func (s *site) hold(w http.ResponseWriter, r *http.Request) {
	seat := "{train:12}:seat:" + r.PathValue("seat")
	if !slices.Contains(slices.Concat(s.train.Rows...), seat) {
		http.NotFound(w, r)
		return
	}
	hold, err := s.desk.Hold(r.Context(), visitor, visitorsHold, seat)
	if err == nil {
		s.holds.Store(r.PathValue("seat"), hold)
	}
	report(w, err)
}

func (s *site) buy(w http.ResponseWriter, r *http.Request) {
	hold, found := s.holds.Load(r.PathValue("seat"))
	if !found {
		http.NotFound(w, r)
		return
	}
	_, err := s.desk.Confirm(r.Context(), hold.(booking.Hold))
	report(w, err)
}

func report(w http.ResponseWriter, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
