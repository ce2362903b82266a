package format

// HasMarks reports whether logs, letters and handoff steps may carry the marks that define a cut through all groups.
func (l Level) HasMarks() bool { return l >= Third }

// LogsVerdicts reports whether a group may log which of its replicas were found to differ.
func (l Level) LogsVerdicts() bool { return l >= Third }

// NamesSources reports whether a snapshot, and the digests of a replica that took it, may say whose state it is a copy of.
func (l Level) NamesSources() bool { return l >= Fourth }

// HasFunctions reports whether a group may log a catalog of functions.
func (l Level) HasFunctions() bool { return l >= Third }

// HasLooseFeeds reports whether a feed may be declared with ORDER LOOSE.
func (l Level) HasLooseFeeds() bool { return l >= Third }

// KeepsAwaited reports whether snapshots and handoffs may carry the replies that forwarders have yet to confirm.
func (l Level) KeepsAwaited() bool { return l >= Third }

// HasWarnings reports whether nodes may warn each other of the pipelines that their clients could resend.
func (l Level) HasWarnings() bool { return l >= Third }

// HasFormerID reports whether the map may name a cluster whose clients this one has taken over.
func (l Level) HasFormerID() bool { return l >= Third }

// HasBurdens reports whether nodes may tell each other what their groups cost them, and how busy they are.
func (l Level) HasBurdens() bool { return l >= Third }

// TellsLives reports whether the reply to a pop may have its key's expiry, which only a leader of this level can give back.
func (l Level) TellsLives() bool { return l >= Fourth }

// CarriesMarks reports whether a reply to a forwarder may have a signed mark, which that then takes to other nodes.
func (l Level) CarriesMarks() bool { return l >= Fourth }

// HasTallies reports whether a batch may have tallies, by which a leader knows a write that was resent at another node.
func (l Level) HasTallies() bool { return l >= Fourth }

// HasPatches reports whether a checkpoint may hold only what has changed since the last.
func (l Level) HasPatches() bool { return l >= Fourth }

// TellsUnclaimedSizes reports whether a node may report the size of its replica of a group that no leader has claimed.
func (l Level) TellsUnclaimedSizes() bool { return l >= Fourth }

// StepsCarryMaps reports whether a handoff's step may bring the map to a node that has not heard of the handoff.
func (l Level) StepsCarryMaps() bool { return l >= Fourth }

// HasStandIns reports whether the map may list several zones for leaders, and name those who lead while others are down.
func (l Level) HasStandIns() bool { return l >= Fourth }

// SplicesStrings reports whether a log may change part of a string.
func (l Level) SplicesStrings() bool { return l >= Fourth }

// HasSites reports whether the cluster may have a standby, or be one.
func (l Level) HasSites() bool { return l >= Fourth }

// ExpiresFields reports whether the fields of a hash may be given expiries.
func (l Level) ExpiresFields() bool { return l >= Fourth }

// StagesCatalogs reports whether a change of the functions may be staged in every group before any call runs it.
func (l Level) StagesCatalogs() bool { return l >= Fourth }

// SharesLoans reports whether requests may ride on another's loan. That needs lenders to say which keys have blocked clients.
func (l Level) SharesLoans() bool { return l >= Fourth }

// ScopesLosses reports whether a loss of messages, and the messages that a group keeps for another, may say whose they are.
func (l Level) ScopesLosses() bool { return l >= Fourth }

// TellsGiving reports whether a node's burden may say that it has just given a group away, or that many clients are connecting to it.
func (l Level) TellsGiving() bool { return l >= Fourth }

// HasFormerIDs reports whether the map may name several clusters that this one has taken over, and whether backups and the archive list them.
func (l Level) HasFormerIDs() bool { return l >= Fourth }

// DatesGroups reports whether a backup's manifest may say when each group was frozen.
func (l Level) DatesGroups() bool { return l >= Fourth }

// ListsArchivers reports whether a manifest of the archive may list the addresses of the nodes that wrote it.
func (l Level) ListsArchivers() bool { return l >= Fourth }

// PoolsArchiveWork reports whether a node that cannot reach the archive's place may have others use it in its stead, and say how far the archive has got.
func (l Level) PoolsArchiveWork() bool { return l >= Fourth }

// OrdersCuts reports whether marks may fall due at one instant in all groups, and whether cuts may say that theirs did not.
func (l Level) OrdersCuts() bool { return l >= Fourth }

// HasLulls reports whether a node that is stopping may ask the others to hold back the jobs of their workers.
func (l Level) HasLulls() bool { return l >= Fourth }
