package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/security"
)

func TestABackupUserCanSendNothingThatWrites(t *testing.T) {
	ops := func(names ...any) string {
		return fmt.Sprintf(map[int]string{1: `{"ops":[{"name":%q}]}`, 2: `{"ops":[{"name":%q},{"name":%q}]}`}[len(names)], names...)
	}
	for _, c := range []struct {
		verb, argument string
		want           security.Duty
	}{
		{"backup", "{}", security.Backup},
		{"restore", ops(command.Count), security.Backup},
		{"restore", ops(command.Close), security.NoDuty},
		{"restore", ops(command.Count, command.Close), security.NoDuty},
		{"split", "{}", security.NoDuty},
	} {
		relayed := fmt.Sprintf(`{"verb":%q,"arg":%s}`, c.verb, c.argument)
		if direct, indirect := useOfVerb(c.verb, []byte(c.argument)), useOfVerb("relay", []byte(relayed)); direct.Duty != c.want || indirect != direct {
			t.Errorf("%s %s is %+v, and by way of another node %+v", c.verb, c.argument, direct, indirect)
		}
	}
}

// B3078
func TestNoSecretOfASettingReachesTheAuditLog(t *testing.T) {
	for _, value := range []string{"s3://KEY:hunter2@bucket/a", "S3://KEY:a/b+hunter2@bucket", "https://KEY:hunter2@host:9000/bucket", "age1abc,AGE-SECRET-KEY-hunter2"} {
		if use := useOfVerb("config", fmt.Appendf(nil, `{"set":{"name":"archive","value":%q}}`, value)); strings.Contains(use.Detail, "hunter2") || !strings.Contains(use.Detail, "archive") {
			t.Errorf("the log would have %s", use.Detail)
		}
	}
}
