// Tells whether an executor's reply came straight to this process, with no gateway between them.

interface Socket {
  localAddress?: string;
  localPort?: number;
  once(event: "close", listener: () => void): void;
}

interface NodeProcess {
  getBuiltinModule?(id: "node:diagnostics_channel"): {
    subscribe(name: string, listener: (message: { socket: Socket }) => void): void;
  };
}

/** The near ends of the open sockets of `fetch`. Only Node shows them, so elsewhere no reply counts as direct, which is safe. */
const own = new Set<string>();

(globalThis as { process?: NodeProcess }).process
  ?.getBuiltinModule?.("node:diagnostics_channel")
  .subscribe("undici:client:sendHeaders", ({ socket }) => {
    const { localAddress = "", localPort } = socket;
    const end = `${localAddress.includes(":") ? `[${localAddress}]` : localAddress}:${localPort}`;
    if (own.has(end)) return;
    own.add(end);
    socket.once("close", () => own.delete(end));
  });

/** Must be asked before the body is read, after which the socket may be closed. */
export const isDirect = ({ headers }: Response): boolean => own.has(headers.get("kestrel-peer") ?? "");
