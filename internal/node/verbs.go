package node

import (
	"encoding/json"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// detailBytesMax bounds what the audit log has of a verb's argument.
const detailBytesMax = 256

// useOfVerb is front.Config.UseOfVerb. A verb that is not named here is for admins alone, and each use gets a line without its argument.
func useOfVerb(verb string, argument []byte) front.VerbUse {
	if call := (cluster.Relay{}); verb == "relay" && json.Unmarshal(argument, &call) == nil && call.Verb != "relay" {
		use := useOfVerb(call.Verb, call.Arg)
		if use.Duty != security.Backup { // Only backups and restores are passed on.
			use.Duty = security.NoDuty
		}
		return use
	}
	if c := (cluster.Configure{}); verb == "config" && json.Unmarshal(argument, &c) == nil && c.Set == nil { // It only reads.
		return front.VerbUse{Routine: true}
	}
	switch verb {
	case "identify", "overview", "phases", "replicas", "scrub", "site", "top":
		return front.VerbUse{Duty: security.Monitor, Routine: true}
	case "backup":
		return front.VerbUse{Duty: security.Backup, Routine: true}
	case "restore":
		if backup.OnlyCounts(argument) {
			return front.VerbUse{Duty: security.Backup, Routine: true, Detail: "count"}
		}
		return front.VerbUse{Routine: true}
	case "config", "remove", "reset-time", "site-change", "split", "upgrade", "vouch":
		detail := place.HideSecrets(string(argument))
		return front.VerbUse{Detail: detail[:min(len(detail), detailBytesMax)]}
	}
	return front.VerbUse{}
}
