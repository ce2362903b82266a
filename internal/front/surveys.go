package front

import (
	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/survey"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(
		surveyRow("scan", -2, security.ReadOnly, surveyWeight, survey.Scan),
		surveyRow("dbsize", 1, security.ReadOnly, surveyWeight, survey.DBSize),
		surveyRow("keys", 2, security.ReadOnly, survey.ListBytesMax, survey.Keys),
		surveyRow("randomkey", 1, security.ReadOnly, surveyWeight, survey.RandomKey),
		surveyRow("flushall", -1, security.Admin, surveyWeight, survey.FlushAll),
		surveyRow("flushdb", -1, security.Admin, surveyWeight, survey.FlushDB),
		surveyRow("cluster|scan", -3, security.ReadOnly, surveyWeight, survey.ScanSlots),
		ofAllKeys(surveyRow("cluster|countkeys", 3, security.ReadOnly, surveyWeight, survey.CountKeys)),
		surveyRow("cluster|flushkeys", 3, security.Admin, surveyWeight, survey.FlushKeys),
		ofAllKeys(surveyRow("cluster|feeds", 3, security.ReadOnly, surveyWeight, survey.ListFeeds)), // Its tallies would show the feeds that were left out as lost.
		ofAllKeys(surveyRow("cluster|countkeysinslot", 3, security.ReadOnly, surveyWeight, survey.CountKeysInSlot)),
		surveyRow("cluster|getkeysinslot", 4, security.ReadOnly, survey.ListBytesMax, survey.GetKeysInSlot),
	)
}

func ofAllKeys(r row) row {
	r.needsAllKeys = true
	return r
}

func surveyRow(name string, arity int, role security.Role, weight int, run survey.Command) row {
	return row{Row: named(name, arity), role: role, weight: weight, slow: func(t task, args [][]byte) ([]byte, error) {
		return run(surveyHost{t}, args)
	}}
}

// A surveyHost is a task as package survey sees it.
type surveyHost struct{ task }

func (h surveyHost) Forwards() bool         { return h.isPlain() }
func (h surveyHost) Limits() *access.Limits { return h.rights.Limits }
func (h surveyHost) Databases() int         { return h.databases() }
func (h surveyHost) Shared() *survey.Shared { return &h.surveys }
func (h surveyHost) CameRound() bool        { return h.cameRound }

func (h surveyHost) CheckTime() error {
	if h.timeForStep() <= 0 {
		return resp.ServerError(errOverdue)
	}
	return nil
}

func (h surveyHost) Forward(b *resp.Batch) error { return h.forward(b) }

func (h surveyHost) Relay(slot uint16, args [][]byte) ([]byte, error) { return h.relay(slot, args) }

func (h surveyHost) View() (*placement.View, error) {
	member := h.member.Load()
	if member == nil {
		return nil, resp.ServerError(errNoCluster)
	}
	return member.view(), nil
}

func (surveyHost) MasterOf(view *placement.View, g placement.GroupID) placement.NodeID {
	return masterOf(view, g)
}

func (h surveyHost) Run(r *group.Request) {
	answered := make(group.Signal, 1)
	r.Session, r.Caller = h.session, answered
	h.member.Load().store.Submit(r)
	<-answered
}

func (h surveyHost) Failure(r *group.Request) string { return h.failure(r) }
