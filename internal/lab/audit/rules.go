package audit

// Every rule that the audit checks, under the promise that implies it.
var (
	lostOrder       = rule{NeverLost, "lost"}
	neverEnded      = rule{NeverLost, "never_ended"}
	missedTrigger   = rule{NeverLost, "missed_trigger"}
	falseConfirm    = rule{NeverLost, "confirmed_without_effect"}
	falseFailure    = rule{NeverLost, "failed_with_effect"}
	falseReason     = rule{NeverLost, "untrue_reason"}
	endChanged      = rule{NeverLost, "end_changed"}
	notLinearizable = rule{NeverLost, "not_linearizable"}
	badReply        = rule{NeverLost, "unreadable_reply"}
	missedEvent     = rule{NeverLost, "missed_event"}
	falseRecord     = rule{NeverLost, "untrue_record"}
	untrueStory     = rule{NeverLost, "untrue_story"}
	wrongLogs       = rule{NeverLost, "wrong_logs"}
	wrongShares     = rule{NeverLost, "wrong_shares"}
	harmed          = rule{NeverLost, "harmed_by_member"}

	doubleEffect     = rule{AtMostOnce, "double_effect"}
	secondSlot       = rule{AtMostOnce, "second_slot"}
	wrongCall        = rule{AtMostOnce, "wrong_call"}
	wrongSigner      = rule{AtMostOnce, "wrong_signer"}
	unchecked        = rule{AtMostOnce, "unchecked"}
	falseCondition   = rule{AtMostOnce, "false_condition"}
	belowMinBlock    = rule{AtMostOnce, "below_min_block"}
	outsideItsTime   = rule{AtMostOnce, "outside_its_time"}
	ranAfterCancel   = rule{AtMostOnce, "ran_after_cancel"}
	overpaid         = rule{AtMostOnce, "over_max_fee"}
	exclusiveOverlap = rule{AtMostOnce, "exclusive_overlap"}
	ocoBroken        = rule{AtMostOnce, "oco_broken"}
	afterBroken      = rule{AtMostOnce, "after_broken"}
	sharedTicket     = rule{AtMostOnce, "shared_ticket"}
	notGuarded       = rule{AtMostOnce, "not_guarded"}

	twoCalls       = rule{OneCallPerNonce, "two_calls"}
	notJournaled   = rule{OneCallPerNonce, "not_journaled"}
	sentEarly      = rule{OneCallPerNonce, "sent_before_commit"}
	wrongKind      = rule{OneCallPerNonce, "wrong_kind"}
	journalChanged = rule{OneCallPerNonce, "journal_changed"}
	wrongMark      = rule{OneCallPerNonce, "wrong_mark"}
	staleEpoch     = rule{OneCallPerNonce, "stale_epoch"}

	longGap     = rule{GapsFilled, "long_gap"}
	journalHole = rule{GapsFilled, "journal_hole"}

	staleCheck  = rule{NeverGuessed, "stale_check"}
	endedEarly  = rule{NeverGuessed, "ended_before_final"}
	refusedRan  = rule{NeverGuessed, "refused_yet_saved"}
	madePublic  = rule{NeverGuessed, "call_made_public"}
	unrequested = rule{NeverGuessed, "unrequested"}
)
