package placement

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	replaceAfterDefault = 10 * time.Minute // A reboot takes less.
	mergeAfterDefault   = 24 * time.Hour   // A group that is busy every day stays.
	scrubEveryDefault   = time.Hour
	timeMin             = time.Second
	timeOff             = -1

	// These two values mean the same for every setting.
	valueOff, valueDefault = "off", "default"

	valueOn = "on"
)

// Settings are what an operator can change in a running cluster. The zero value has every default.
type Settings struct {
	ReplaceAfter time.Duration `json:"replace_after,omitempty"` // Read it through Patience.
	LeaderZone   string        `json:"leader_zone,omitempty"`   // Read it through Map.LeaderRank.
	FixedGroups  bool          `json:"fixed_groups,omitempty"`  // Only an operator splits groups.
	ScrubEvery   time.Duration `json:"scrub_every,omitempty"`   // Read it through ScrubPeriod.
	ScriptTime   time.Duration `json:"script_time,omitempty"`   // Read it through ScriptTimeMax.
	MergeAfter   time.Duration `json:"merge_after,omitempty"`   // Read it through MergePatience.
	GroupsMin    int           `json:"groups_min,omitempty"`    // This is the number of groups that an operator last gave, or 0.

	// Archive is the place of the continuous archive, or "" for none. With one, the cluster can be restored to any second.
	// It is off by default, since it needs a place that all nodes share, and makes an idle node sync about four times a second.
	// Turn it on wherever a wrong write would have to be undone. See journal/archive-writer.md.
	Archive     string        `json:"archive,omitempty"`
	ArchiveKey  string        `json:"archive_key,omitempty"`  // These are age public keys, or "none", or "" if the operator has not said.
	ArchiveKeep time.Duration `json:"archive_keep,omitempty"` // Read it through ArchivePeriod.

	// StandbyLag bounds what a promotion can lose: a primary whose standby is further behind stops serving. It is 0, which is off, by default,
	// since a cut link would then stop all sales. Turn it on where a lost write costs more than a stop. See journal/standby.md.
	StandbyLag time.Duration `json:"standby_lag,omitempty"`

	// FormerID has those of the clusters which this one has taken over, between commas. Clients that name one are served, so no program needs a new URL.
	// It is off by default, since nothing then tells a client which of the two it has reached. Turn it on only once the other is gone for good.
	// See journal/restoring.md.
	FormerID string `json:"former_id,omitempty"`
}

// MergePatience returns how long a group must be idle to be merged, or 0 if none ever is.
func (s Settings) MergePatience() time.Duration {
	return max(0, cmp.Or(s.MergeAfter, mergeAfterDefault))
}

// ScrubPeriod returns how often files are reread and replicas compared, or 0 if they never are.
func (s Settings) ScrubPeriod() time.Duration { return max(0, cmp.Or(s.ScrubEvery, scrubEveryDefault)) }

// Patience returns how long a node must be down to be taken for dead, and whether any ever is.
func (s Settings) Patience() (_ time.Duration, replaces bool) {
	return cmp.Or(s.ReplaceAfter, replaceAfterDefault), s.ReplaceAfter != timeOff
}

// A Setting is one of the Settings, as an operator reads and writes it.
type Setting struct {
	Name, Help string
	Get        func(Settings) string
	Set        func(m *Map, value string) error
}

var replaceAfter = timeSetting("replace-after", "how long a node is down before its replicas are rebuilt on others",
	replaceAfterDefault, func(s *Settings) *time.Duration { return &s.ReplaceAfter })

// AllSettings lists every setting, in order of name.
var AllSettings = []Setting{
	archivePlace, archiveKeep, archiveKey,
	{
		Name: FormerIDSetting, Help: "the ids of clusters that are gone for good, whose clients this one serves too, or off (the default)",
		Get: func(s Settings) string { return cmp.Or(s.FormerID, valueOff) }, Set: setFormerID,
	},
	{
		Name: "leader-zone", Help: "the zone in which groups are led while it is well, or a list such as a,b in order of preference, or off (the default)",
		Get: func(s Settings) string { return cmp.Or(s.LeaderZone, valueOff) }, Set: setLeaderZone,
	},
	timeSetting("merge-after", "how long a group is idle before it is merged into others",
		mergeAfterDefault, func(s *Settings) *time.Duration { return &s.MergeAfter }),
	{
		Name: "min-groups", Help: "the fewest groups that merging leaves, or off (the default); --groups of init and split sets it",
		Get: getGroupsMin, Set: setGroupsMin,
	},
	replaceAfter,
	scriptTime,
	timeSetting("scrub-every", "how often each node rereads its files, and replicas compare their data",
		scrubEveryDefault, func(s *Settings) *time.Duration { return &s.ScrubEvery }),
	{
		Name: "split-groups", Help: "whether groups split by themselves as nodes join or they grow large or hot: on (the default) or off",
		Get: getSplitGroups, Set: setSplitGroups,
	},
	standbyLag,
}

// FindSetting returns the setting that has the name.
func FindSetting(name string) (Setting, error) {
	var names []string
	for _, s := range AllSettings {
		if s.Name == name {
			return s, nil
		}
		names = append(names, s.Name)
	}
	return Setting{}, fmt.Errorf("no setting is named %q; the settings are %s", name, strings.Join(names, ", "))
}

// timeSetting describes a field that holds a length of time, timeOff, or 0 for its default.
func timeSetting(name, help string, byDefault time.Duration, field func(*Settings) *time.Duration) Setting {
	get := func(s Settings) string {
		if *field(&s) == timeOff {
			return valueOff
		}
		return spellTime(cmp.Or(*field(&s), byDefault))
	}
	set := func(m *Map, value string) error {
		length, err := parseTime(value)
		switch {
		case value == valueDefault:
			length = 0
		case value == valueOff:
			length = timeOff
		case err != nil || length < timeMin:
			return fmt.Errorf("%s must be off, or a time of at least %v such as 90s or 10m, and not %q", name, timeMin, value)
		}
		*field(&m.Settings) = length
		return nil
	}
	return Setting{name, fmt.Sprintf("%s, or off (default %s)", help, get(Settings{})), get, set}
}

func spellTime(d time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}

// parseTime also takes a whole number of days, such as 7d.
func parseTime(value string) (time.Duration, error) {
	if number, inDays := strings.CutSuffix(value, "d"); inDays {
		days, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(days) * 24 * time.Hour, err
	}
	return time.ParseDuration(value)
}

// FormerIDSetting is the name of that setting.
const FormerIDSetting = "former-id"

var idShape = regexp.MustCompile(`^(dev-)?[a-z2-7]{16,26}$`)

// formerIDsMax keeps the map small.
const formerIDsMax = 16

// FormerIDs returns the ids in the setting.
func (s Settings) FormerIDs() []string {
	return strings.FieldsFunc(s.FormerID, func(r rune) bool { return r == ',' })
}

// RecordedIDs returns the ids beside its own by which clients may name the cluster, for backups and the archive to list.
func (m *Map) RecordedIDs() []string {
	if !m.Level.HasFormerIDs() {
		return nil
	}
	ids := m.Settings.FormerIDs()
	if name := m.Site.Name; name != "" && name != m.Cluster && !slices.Contains(ids, name) {
		ids = append(ids, name)
	}
	return ids
}

func setFormerID(m *Map, value string) error {
	if value == valueOff || value == valueDefault {
		m.Settings.FormerID = ""
		return nil
	}
	var ids []string
	for id := range strings.SplitSeq(value, ",") {
		switch id = strings.TrimPrefix(id, "tappet-"); {
		case !idShape.MatchString(id):
			return errors.New("former-id must be off, or a cluster's id as 'tappet archive status' shows it, without any secret; put commas between several")
		case id == m.Cluster:
			return errors.New("that is this cluster's own id; give the id of the one that it replaces")
		case !m.Level.HasFormerID() || len(ids) > 0 && !m.Level.HasFormerIDs():
			return errors.New("former-id needs the newest format level; upgrade every node, and run 'tappet upgrade finish'")
		case len(ids) == formerIDsMax:
			return fmt.Errorf("former-id takes at most %d ids; leave out those that no program names", formerIDsMax)
		}
		ids = append(ids, id)
	}
	m.Settings.FormerID = strings.Join(ids, ",")
	return nil
}

func getSplitGroups(s Settings) string {
	if s.FixedGroups {
		return valueOff
	}
	return valueOn
}

func setSplitGroups(m *Map, value string) error {
	if value != valueOn && value != valueOff && value != valueDefault {
		return fmt.Errorf("split-groups must be on or off, and not %q", value)
	}
	m.Settings.FixedGroups = value == valueOff
	return nil
}

func getGroupsMin(s Settings) string {
	if s.GroupsMin == 0 {
		return valueOff
	}
	return strconv.Itoa(s.GroupsMin)
}

func setGroupsMin(m *Map, value string) error {
	groups, err := strconv.Atoi(value)
	if value != valueOff && value != valueDefault && (err != nil || groups < 1 || groups > m.DataGroups()) {
		return fmt.Errorf("min-groups must be off, or from 1 to the cluster's %d groups, and not %q; 'tappet split' adds more", m.DataGroups(), value)
	}
	m.Settings.GroupsMin = groups
	return nil
}
