package resp

import "github.com/harrowgate/tappet/internal/core/reply"

// AppendItem appends one item of a typed reply.
func (v Version) AppendItem(b []byte, it reply.Item) []byte {
	return v.appendItem(b, it.Kind, it.Int, it.Bytes)
}

// AppendNext appends the item at a cursor, and moves that on.
func (v Version) AppendNext(b []byte, items *reply.Cursor) []byte {
	kind, n, text := items.NextParts()
	return v.appendItem(b, kind, n, text)
}

func (v Version) appendItem(b []byte, kind reply.Kind, n int64, text []byte) []byte {
	if v < V3 {
		kind, n, text = reply.InRESP2(kind, n, text)
	}
	switch kind {
	case reply.Bulk:
		return AppendBulk(b, text)
	case reply.Int:
		return AppendInt(b, n)
	case reply.Status:
		return appendLine(b, '+', text)
	case reply.Error:
		if v == Exact {
			return appendBlob(b, '!', text)
		}
		return appendLine(b, '-', text)
	case reply.Array:
		return appendNumber(b, '*', n)
	case reply.Set:
		return appendNumber(b, '~', n)
	case reply.Map:
		return appendNumber(b, '%', n)
	case reply.Double:
		return appendLine(b, ',', text)
	case reply.BigNumber:
		return appendLine(b, '(', text)
	case reply.Verbatim:
		return appendBlob(b, '=', text)
	case reply.Pending:
		return appendBlob(b, '?', text)
	case reply.Bool:
		if n == 0 {
			return append(b, "#f\r\n"...)
		}
		return append(b, "#t\r\n"...)
	case reply.NullArray:
		if v != V3 {
			return AppendArray(b, -1)
		}
	}
	return v.AppendNull(b)
}

func appendBlob(b []byte, kind byte, data []byte) []byte {
	return append(append(appendNumber(b, kind, int64(len(data))), data...), '\r', '\n')
}
