// Package replytest writes replies as text, for tests to compare.
package replytest

import (
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// Show takes the next value, and panics if it is cut short.
func Show(items *reply.Cursor) string {
	switch it := items.Next(); it.Kind {
	case reply.Null, reply.NullArray:
		return "nil"
	case reply.Int:
		return fmt.Sprint(it.Int)
	case reply.Bulk:
		return "'" + string(it.Bytes) + "'"
	case reply.Status, reply.Error, reply.Double:
		return string(it.Bytes)
	case reply.Array, reply.Set, reply.Map:
		var parts []string
		for range it.Children() {
			parts = append(parts, Show(items))
		}
		return "[" + strings.Join(parts, " ") + "]"
	}
	panic("the reply is cut short")
}
