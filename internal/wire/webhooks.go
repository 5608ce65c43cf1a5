package wire

//msgp:vartuple Delivery

// Delivery asks for the turn to deliver a shard's events to a webhook, and says how the last turn went. It is
// answered with the Cursor after which to go on, or is Denied while the turn is another's. It is also stored in the Raft log.
type Delivery struct {
	Webhook string
	// Through is the number of an event up to which all are delivered, or zero.
	Through uint64
	// Failure is why the next one was not. It gives the turn up.
	Failure string
	// Refused is why the next one is not, while later ones are. It keeps the turn.
	Refused string
}

// PartWebhook and a webhook's name are the name of the part of a configuration that says which events it gets.
const PartWebhook = "webhook "

// WebhookLate means that events have waited long for a webhook's receiver.
const WebhookLate WarningKind = "webhook_late"
