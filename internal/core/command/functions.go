package command

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/wire"
)

// This file has FCALL, and a group's part in changing the catalog. Each of those steps may come late or twice.

const (
	// ShowCatalog takes a run of slots, and "id", "whole" or "released". It replies with an array: the last slot for which
	// the answer holds, which may be short of the run's, and the group's CatalogID or all of its catalog.
	// A 1 follows at a format level that StagesCatalogs. With "released", which needs that level, it waits as FCALL does.
	ShowCatalog = "slots-catalog"
	// OfferCatalog takes a run of slots, a catalog, and perhaps a CatalogID. The group takes the catalog if it is newer than
	// its own, unless its own is newer than that id. It replies as ShowCatalog would then do with "id", or with an empty id
	// if it has refused for that reason. Another sender may have offered the very same catalog.
	OfferCatalog = "slots-offer-catalog"
	// FillCatalog takes the catalog of a backup.
	FillCatalog = "restore-catalog"
	// CountLibraries replies with their number.
	CountLibraries = "group-libraries"
)

func init() {
	for name, access := range map[string]Flags{"fcall": Write, "fcall_ro": Read} {
		register(Row{Name: name, Arity: -3, Flags: access | Scripted | NoScript, Keys: KeyRange{3, 3, 1}, FindKeys: countedKeys(2, 1), Run: fcall})
	}
	register(
		Row{Name: ShowCatalog, Arity: 3, Flags: Read | WholeGroup | Internal, Run: showCatalog},
		Row{Name: OfferCatalog, Arity: -3, Flags: Write | Admin | WholeGroup | Internal, Run: offerCatalog},
		Row{Name: FillCatalog, Arity: 2, Flags: Write | Internal | Restores | AnySlot, Run: fillCatalog},
		Row{Name: CountLibraries, Arity: 1, Flags: Read | WholeGroup | Internal | AnySlot, Run: countLibraries},
	)
}

const (
	// ErrNoFunction is the reply to an FCALL of a name that no library has registered.
	ErrNoFunction Failure = "ERR Function not found"
	// ErrFunctionsLevel is the reply to any step at an earlier format level.
	ErrFunctionsLevel Failure = "ERR functions need format level 12; upgrade every node, and run 'tappet upgrade finish'"
)

// FunctionPrefix comes before the name of a function, in the SHA of the Script that stands for it. EVALSHA can name no such one, since it is in upper case.
const FunctionPrefix = "F:"

// CallsFunction reports whether the row is that of FCALL or FCALL_RO.
func (r *Row) CallsFunction() bool {
	return r.Flags&Scripted != 0 && strings.HasPrefix(r.Name, "fcall")
}

// CallsFunctions reports whether the batch does. Only a group can run it then, since no other has the catalog.
func (b *Batch) CallsFunctions() bool { return slices.ContainsFunc(b.rows, (*Row).CallsFunction) }

func fcall(c *Call, args [][]byte) error {
	if c.awaitsRelease() {
		return nil
	}
	at := slices.IndexFunc(c.Batch.scripts, func(s Script) bool {
		name, isFunction := strings.CutPrefix(s.SHA(), FunctionPrefix)
		return isFunction && name == string(args[1])
	})
	if at < 0 {
		return ErrNoFunction
	}
	if _, isNumber := wire.ParseInt(args[2]); !isNumber {
		return Failure("ERR Bad number of keys provided")
	}
	return c.runScript(c.Batch.scripts[at], args)
}

// awaitsRelease stops the batch if the group's catalog is staged (L4 of spec/functions.md).
func (c *Call) awaitsRelease() bool {
	if !IsStaged(c.Catalog()) {
		return false
	}
	if c.loans.release == nil {
		c.loans.release = new(Lock)
	}
	c.meet(c.loans.release)
	return true
}

// IsRelease reports whether the lock is that of a staged catalog.
func (x *Runner) IsRelease(l *Lock) bool { return l != nil && l == x.call.loans.release }

// Catalog returns that of the group in which the script runs.
func (e *Eval) Catalog() string { return e.call.Catalog() }

// UserMayWrite is false for a read-only user, whose every FCALL runs as FCALL_RO.
func (e *Eval) UserMayWrite() bool { return e.call.Batch.Policy.permits(table["fcall"]) }

func (c *Call) catalogRun(lastSlot []byte) (last uint16, _ error) {
	if !c.level.HasFunctions() {
		return 0, ErrFunctionsLevel
	}
	return c.servedRun(lastSlot)
}

func (c *Call) replyWithCatalog(last uint16, shown string) {
	stages := c.level.StagesCatalogs()
	c.Reply.Array(2 + int(wire.Bit(stages)))
	c.Reply.Int(int64(last))
	c.Reply.Bulk([]byte(shown))
	if stages {
		c.Reply.Int(1)
	}
}

func showCatalog(c *Call, args [][]byte) error {
	shown := c.Catalog()
	if is(args[2], "id") {
		shown = string(IDOf(shown))
	} else if is(args[2], "released") && c.awaitsRelease() {
		return nil
	}
	last, err := c.catalogRun(args[1])
	c.replyWithCatalog(last, shown)
	return err
}

func offerCatalog(c *Call, args [][]byte) error {
	last, err := c.catalogRun(args[1])
	if err != nil {
		return err
	}
	own := IDOf(c.Catalog())
	if len(args) >= 4 && own > CatalogID(args[3]) {
		c.replyWithCatalog(last, "")
		return nil
	}
	c.replyWithCatalog(last, string(max(own, IDOf(string(args[2])))))
	return c.takeCatalog(args[2])
}

func (c *Call) takeCatalog(catalog []byte) error {
	_, err := DecodeCatalog(string(catalog))
	if err == nil {
		c.draft.OfferCatalog(catalog)
	}
	return err
}

func fillCatalog(c *Call, args [][]byte) error {
	c.Reply.OK()
	return c.takeCatalog(args[1])
}

// equip does not look at the level, since the giver could have no catalog before that was raised.
func equip(c *Call, s Step) Verdict {
	c.fail(c.takeCatalog(s.Data))
	return Agreed
}

func countLibraries(c *Call, _ [][]byte) error {
	catalog, err := DecodeCatalog(c.Catalog())
	c.Reply.Count(len(catalog.Libraries))
	return err
}
