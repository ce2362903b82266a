package resp

import "github.com/harrowgate/tappet/internal/core/reply"

// AppendItem appends one item of a typed reply.
func (v Version) AppendItem(b []byte, it reply.Item) []byte {
	if v < V3 {
		it = it.InRESP2()
	}
	switch it.Kind {
	case reply.Bulk:
		return AppendBulk(b, it.Bytes)
	case reply.Int:
		return AppendInt(b, it.Int)
	case reply.Status:
		return appendLine(b, '+', it.Bytes)
	case reply.Error:
		if v == Exact {
			return appendBlob(b, '!', it.Bytes)
		}
		return appendLine(b, '-', it.Bytes)
	case reply.Array:
		return appendNumber(b, '*', it.Int)
	case reply.Set:
		return appendNumber(b, '~', it.Int)
	case reply.Map:
		return appendNumber(b, '%', it.Int)
	case reply.Double:
		return appendLine(b, ',', it.Bytes)
	case reply.BigNumber:
		return appendLine(b, '(', it.Bytes)
	case reply.Verbatim:
		return appendBlob(b, '=', it.Bytes)
	case reply.Pending:
		return appendBlob(b, '?', it.Bytes)
	case reply.Bool:
		if it.Int == 0 {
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
