package bench

import (
	"context"
	"errors"

	"github.com/harrowgate/tappet/internal/lab/lean"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// A leanStore carries the load over lean lines, and leaves the preload and the sweep to a real client.
type leanStore struct {
	Store
	lines []*lean.Line
}

// leanThreads gives each connection to a node a thread of its own, unless they are a crowd.
func (j *Job) leanThreads() int {
	const crowdMin, connectionsEach = 64, 1000
	if j.Connections < crowdMin {
		return j.Connections
	}
	return (j.Connections + connectionsEach - 1) / connectionsEach
}

func dialLean(ctx context.Context, job Job, dial Dial, access resp.Dialer) (Store, error) {
	job.Driver, job.Plan.Scripts = DriverFor(ctx, job.Addrs[0], access), 0 // It only loads the seats, and reads them back.
	ordinary, err := Driver(access)(ctx, job, dial)
	if err != nil {
		return nil, err
	}
	s := &leanStore{Store: ordinary}
	for i := range job.leanThreads() {
		line, err := lean.Dial(ctx, lean.Options{Addrs: job.Addrs, Access: access, Connections: (job.Connections + i) / job.leanThreads(), Tokens: job.Tokens, WaitFor: job.WaitFor})
		if err != nil {
			s.Close()
			return nil, err
		}
		s.lines = append(s.lines, line)
	}
	return s, nil
}

func (s *leanStore) Lines() (lines []load.Line) {
	for _, line := range s.lines {
		lines = append(lines, line)
	}
	return lines
}

func (s *leanStore) Close() {
	for _, line := range s.lines {
		line.Close()
	}
	s.Store.Close()
}

// checkDriver returns what the job asks that its driver cannot do.
func (j *Job) checkDriver() error {
	switch {
	case j.WaitFor < 0 || j.Driver != LeanDriver && (j.Tokens || j.WaitFor > 0):
		return errors.New("--tokens, and --wait-for with a number of replicas, are for --driver lean")
	case j.Driver == LeanDriver && (j.Plan.Party > 1 || j.Plan.CoachReads > 0 || j.Event == Reconnect):
		return errors.New("the lean driver has no parties, no reads of coaches and no event reconnect")
	case j.Plan.Sample == 0 && (j.Check || j.History != ""):
		return errors.New("an empty sample has no history: give --check=false, or a --sample above 0")
	}
	return nil
}
