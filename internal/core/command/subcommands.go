package command

import (
	"slices"
	"strings"
)

// A subcommand is a command that goes by its second word. Its key is the third.
type subcommand struct {
	usage string // This begins with its name.
	arity int
	run   function
}

func (s subcommand) name() string {
	name, _, _ := strings.Cut(s.usage, " ")
	return strings.ToLower(name)
}

// withSubcommands returns a row that has the given ones, and HELP.
func withSubcommands(name string, flags Flags, all ...subcommand) Row {
	all = slices.Concat(all, []subcommand{{"HELP", 2, func(c *Call, _ [][]byte) error {
		c.Reply.Array(1 + len(all))
		c.Reply.Status(strings.ToUpper(name) + " <subcommand> [<arg> ...]. Subcommands are:")
		for _, s := range all {
			c.Reply.Status(s.usage)
		}
		return nil
	}}})
	rows := map[string]*Row{}
	for _, s := range all {
		rows[s.name()] = &Row{Name: name + "|" + s.name(), Arity: s.arity, Run: s.run}
	}
	return Row{
		Name: name, Arity: -2, Flags: flags, Keys: secondKey, FindKeys: keyAfterSubcommand, subcommands: rows,
		Run: func(c *Call, args [][]byte) error { return rows[lower(args[1])].Run(c, args) },
	}
}

func (r *Row) checkSubcommand(args [][]byte) error {
	if r.subcommands == nil {
		return nil
	}
	if sub := r.subcommands[lower(args[1])]; sub != nil {
		return sub.checkArity(args)
	}
	return failuref("ERR unknown subcommand '%.128s'. Try %s HELP.", args[1], strings.ToUpper(r.Name))
}

func (r *Row) lacksSubcommand(word []byte) bool {
	return r.subcommands != nil && r.subcommands[lower(word)] == nil
}

func errSubcommandSyntax(args [][]byte) error {
	return failuref("ERR unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", args[1], strings.ToUpper(string(args[0])))
}
