package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab/bench"
)

const etcdMembers = 5

// etcdMemberCommand is etcd's own main, so that no binary of it need be installed.
func etcdMemberCommand() *cobra.Command {
	return &cobra.Command{
		Use: "etcd-member", Hidden: true, DisableFlagParsing: true,
		Run: func(cmd *cobra.Command, args []string) { etcdmain.Main(append([]string{"etcd"}, args...)) },
	}
}

func startEtcd(ctx context.Context, _ *session, running *servers) (*bench.Target, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	all, err := freeAddrs(2 * etcdMembers)
	if err != nil {
		return nil, err
	}
	addrs, peers := all[:etcdMembers], all[etcdMembers:]
	var founders []string
	for i, peer := range peers {
		founders = append(founders, fmt.Sprintf("m%d=http://%s", i, peer))
	}
	for i, addr := range addrs {
		if _, err := running.start(func(dir string) []string {
			return []string{self, "etcd-member", "--name", fmt.Sprint("m", i), "--data-dir", dir, "--log-level", "error",
				"--listen-client-urls", "http://" + addr, "--advertise-client-urls", "http://" + addr,
				// With its HTTP API elsewhere, gRPC gets its own, faster server.
				"--listen-client-http-urls", "http://127.0.0.1:0",
				"--listen-peer-urls", "http://" + peers[i], "--initial-advertise-peer-urls", "http://" + peers[i],
				"--initial-cluster", strings.Join(founders, ","), "--quota-backend-bytes", "8000000000",
				"--warning-apply-duration", "1h", "--warning-unary-request-duration", "1h"}
		}); err != nil {
			return nil, err
		}
	}
	connect := func(ctx context.Context, job bench.Job, _ bench.Dial) (bench.Store, error) {
		store := &etcdStore{}
		if err := store.connect(ctx, job, running); err != nil {
			store.Close()
			return nil, err
		}
		return store, nil
	}
	return &bench.Target{Addrs: addrs, Connect: connect, Usage: bench.UsageOf(running.processes)}, nil
}

// etcdStore drives etcd as kindly as we know how. Reads, which are linearizable, are spread over
// the members. Writes go straight to the leader, as one transaction each. Holds share a lease that
// was granted beforehand, so none pays for its own.
type etcdStore struct {
	members []*clientv3.Client
	leader  []*clientv3.Client // those of members that are connected to it
	lease   atomic.Pointer[etcdLease]
}

type etcdLease struct {
	id    clientv3.LeaseID
	lasts time.Time // at least until
}

func (e *etcdStore) connect(ctx context.Context, job bench.Job, running *servers) error {
	for i, addr := range job.Addrs {
		for range 2 * job.Connections {
			c, err := clientv3.New(clientv3.Config{Endpoints: []string{addr}, Logger: zap.NewNop()})
			if err != nil {
				return err
			}
			e.members = append(e.members, c)
			if err := running.processes[i].Await(ctx, func(ctx context.Context) error {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				status, err := c.Status(ctx, addr)
				switch {
				case err != nil:
					return err
				case status.Leader == 0:
					return errors.New("no leader yet")
				case status.Leader == status.Header.MemberId:
					e.leader = append(e.leader, c)
				}
				return nil
			}); err != nil {
				return err
			}
		}
	}
	if len(e.leader) == 0 {
		return errors.New("etcd changed leader while starting; run again")
	}
	go e.grantLeases(e.leader[0].Ctx(), job.Plan.Hold)
	return nil
}

func (e *etcdStore) grantLeases(ctx context.Context, hold time.Duration) {
	lasts := hold.Truncate(time.Second) + 3*time.Second
	for ctx.Err() == nil {
		asked := time.Now()
		if granted, err := e.leader[0].Grant(ctx, int64(lasts/time.Second)); err == nil {
			e.lease.Store(&etcdLease{granted.ID, asked.Add(lasts)})
		}
		time.Sleep(100 * time.Millisecond) // many small leases, so that revoking one stalls little
	}
}

func (e *etcdStore) Close() {
	for _, c := range e.members {
		c.Close()
	}
}

func (e *etcdStore) Go(call *client.Call) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), call.Deadline)
		call.Result = client.Result{Saw: call.Saw[:0], Outcome: client.Done}
		if call.Kind == client.Get {
			if call.Err = e.read(ctx, call); call.Err != nil {
				call.Outcome = client.NotDone
			}
		} else if call.Err = e.write(ctx, call); call.Err != nil {
			call.Outcome = client.Unknown
		}
		cancel()
		call.Finished(call)
	}()
}

// read takes a coach as a range, since its keys sort together.
func (e *etcdStore) read(ctx context.Context, call *client.Call) error {
	var options []clientv3.OpOption
	if len(call.Keys) > 1 {
		options = append(options, clientv3.WithRange(call.Keys[len(call.Keys)-1]+"\x00"))
	}
	reply, err := e.members[call.Caller%len(e.members)].Get(ctx, call.Keys[0], options...)
	if err != nil {
		return err
	}
	found := reply.Kvs
	for _, key := range call.Keys {
		var value client.Value
		if len(found) > 0 && string(found[0].Key) == key {
			value, found = client.Value{Data: string(found[0].Value), Found: true}, found[1:]
		}
		call.Saw = append(call.Saw, value)
	}
	return nil
}

func (e *etcdStore) write(ctx context.Context, call *client.Call) error {
	var options []clientv3.OpOption
	if call.TTL > 0 {
		lease := e.lease.Load()
		if lease == nil || time.Until(lease.lasts) < call.TTL {
			return errors.New("etcd is too far behind to grant leases")
		}
		options = append(options, clientv3.WithLease(lease.id))
	}
	var conditions []clientv3.Cmp
	var changes []clientv3.Op
	for i, key := range call.Keys {
		switch call.If {
		case client.IfAbsent:
			conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		case client.IfEquals:
			conditions = append(conditions, clientv3.Compare(clientv3.Value(key), "=", call.Expect))
		}
		if call.Kind == client.Del {
			changes = append(changes, clientv3.OpDelete(key))
		} else {
			changes = append(changes, clientv3.OpPut(key, call.Values[i], options...))
		}
	}
	reply, err := e.leader[call.Caller%len(e.leader)].Txn(ctx).If(conditions...).Then(changes...).Commit()
	if err == nil {
		call.Refused = !reply.Succeeded
	}
	return err
}
