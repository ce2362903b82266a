package bench

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// Neighbours are other clients of the store, beside a backend.
type Neighbours struct {
	// Crowd comes only if it has clients. CrowdArgv must lead to BeCrowd.
	Crowd     CrowdJob
	CrowdArgv []string
	// Bystander is nil, or from OpenBystander.
	Bystander *backend.Backend
}

// A Login is a user of a local cluster, in a form that another process can be given.
type Login struct {
	Dir     string // It is "" if the cluster has no credentials.
	Cluster string
}

// LoginOf returns that of a user whom the cluster's credentials have.
func LoginOf(c *lab.Cluster, user string) Login {
	login := Login{Cluster: c.Login.Cluster()}
	if c.Credentials != "" {
		login.Dir = c.Credentials.LoginDir(user)
	}
	return login
}

func (l Login) open() (_ resp.Dialer, err error) {
	var client security.Client
	if l.Dir != "" {
		client, err = security.OpenClient(l.Dir)
	}
	_, secret := clusterid.Split(client.Password)
	client.Password = clusterid.Password(l.Cluster, secret)
	return resp.Dialer(client), err
}

const bystanderRate = 200

// OpenBystander returns a small backend, with trains of its own. It shows what a heavy load does to another user.
func OpenBystander(ctx context.Context, target *Target, login Login) (*backend.Backend, error) {
	access, err := login.open()
	if err != nil {
		return nil, err
	}
	plan := backend.Default()
	plan.Connections, plan.Trains, plan.Threads = 50, 20, 1
	return backend.Open(ctx, plan, target.Addrs, access)
}

// visit has them come during a run, and adds what they saw to its result.
func (n Neighbours) visit(ctx context.Context, target *Target, plan *load.Plan, result *Result) error {
	var visiting errgroup.Group
	if n.Crowd.Clients > 0 {
		n.Crowd.Addrs, n.Crowd.At = target.Addrs, result.Start.Add(plan.Third(1))
		visiting.Go(func() error {
			logins, err := sendCrowd(ctx, n.CrowdArgv, n.Crowd, result.Start.Add(plan.Third(2)))
			result.Crowd = &logins
			return err
		})
	}
	if n.Bystander != nil {
		n.Bystander.Run(ctx, backend.Stretch{Rate: bystanderRate, Warmup: plan.Warmup, Duration: plan.Duration}, result.Start)
		result.Bystander = new(n.Bystander.Report(plan.Duration))
	}
	return visiting.Wait()
}
