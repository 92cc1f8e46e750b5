import { Readable } from 'node:stream';
import type { Dispatcher } from 'undici';
import type { Connection } from './connection.js';
import type { Node } from './node.js';
import type { Request } from './request.js';

export interface Reply {
  node: Node;
  status: number;
  /** The header that names the leader, if the request had to be passed on. */
  leader?: string | undefined;
  /** Still arriving, if it is an event stream. */
  body: string | Readable;
}

const LEADER = 'hawser-leader';

/** One request to one node. It reports a reply or an error, once, unless it is cancelled first. */
export class Exchange implements Dispatcher.DispatchHandlers {
  /** Whether any of the request may have left this process. */
  sent = false;
  startedAt = 0;
  connection: Connection | undefined;
  #report: ((outcome: Reply | Error) => void) | undefined;
  #status = 0;
  #leader: string | undefined;
  #stream: Readable | undefined;
  readonly #chunks: Buffer[] = [];

  constructor(
    readonly node: Node,
    readonly request: Request,
    report: (outcome: Reply | Error) => void,
  ) {
    this.#report = report;
  }

  start(connection: Connection): void {
    this.connection = connection;
    this.startedAt = performance.now();
    connection.send(this.request, this);
  }

  cancel(): void {
    this.#report = undefined;
    this.node.release(this, false);
  }

  fail(error: Error): void {
    this.node.release(this, false);
    // What has arrived is still read. Its reader takes only whole messages.
    this.#stream?.push(null);
    this.#tell(error);
  }

  onConnect(): void {
    this.sent = true;
  }

  onHeaders(status: number, headers: Buffer[], resume: () => void): boolean {
    this.node.heard();
    this.#status = status;
    const at = headers.findIndex(
      (each, i) => i % 2 === 0 && each.length === LEADER.length && String(each).toLowerCase() === LEADER,
    );
    if (at >= 0) this.#leader = String(headers[at + 1]);
    if (this.request.endless && status === 200) {
      this.#stream = new Readable({ encoding: 'utf8', highWaterMark: 1 << 18, read: resume });
      this.#stream.once('close', this.cancel.bind(this));
      this.#tell({ node: this.node, status, body: this.#stream });
    }
    return true;
  }

  onData(chunk: Buffer): boolean {
    this.node.heard();
    if (this.#stream) return this.#stream.push(chunk);
    this.#chunks.push(chunk);
    return true;
  }

  onComplete(): void {
    this.node.release(this, !this.#stream);
    this.#stream?.push(null);
    this.#tell({
      node: this.node,
      status: this.#status,
      leader: this.#leader,
      body: Buffer.concat(this.#chunks).toString(),
    });
  }

  onError(error: Error): void {
    if (!this.connection) return;
    this.node.failed();
    this.fail(error);
  }

  #tell(outcome: Reply | Error): void {
    const report = this.#report;
    this.#report = undefined;
    report?.(outcome);
  }
}
