package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func (s *scene) operator() admin.Admin { return admin.Admin{Dialer: resp.Dialer(s.cluster.Login)} }

// configure changes one of the cluster's settings.
func (s *scene) configure(ctx context.Context, via *lab.Node, name, value string) error {
	_, err := s.operator().Configure(ctx, via.Addr, &controller.Assignment{Name: name, Value: value})
	return err
}

// dieForGood has the cluster repair itself. It is so impatient that a node which crashes meanwhile may be taken for dead too.
func (a *attack) dieForGood() string {
	via := a.others[0]
	replaceAfter := func(patience string) {
		a.await(a.ctx, "replace-after to be set", func() error { return a.configure(a.ctx, via.Node, "replace-after", patience) })
	}
	repairIs := func(stages ...placement.Stage) bool {
		return a.await(a.ctx, fmt.Sprint("the repair to reach one of the stages ", stages), func() error {
			o, err := a.operator().Overview(a.ctx, via.Addr)
			if err == nil && (len(o.Repairs) != 1 || !slices.Contains(stages, o.Repairs[0].Stage)) {
				err = fmt.Errorf("the repairs are %v", o.Repairs)
			}
			return err
		})
	}
	replaceAfter("2s")
	a.dismiss(a.victim)
	a.must(a.victim.Wipe())
	n, err := a.cluster.Add(a.ctx)
	if err != nil {
		a.must(err)
		return ""
	}
	crashes := append(slices.Clone(a.others), a.admit(n))
	repairIs(placement.Rebuilding, placement.Rebuilt)
	for range 2 {
		a.wait(a.between(0, time.Second))
		a.outage((*member).Kill, crashes[a.random.IntN(len(crashes))])
	}
	rebuilt := repairIs(placement.Rebuilt)
	replaceAfter("default")
	a.await(a.ctx, "the dead node to be forgotten", func() error {
		_, _, err := a.operator().BeginRemoval(a.ctx, via.Addr, a.victim.Name)
		return err
	})
	a.describe("%s, rebuilt on %s", a.victim.Name, n.Name)
	if !rebuilt {
		return ""
	}
	return "every lost replica was rebuilt"
}
