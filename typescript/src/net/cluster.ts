import { HawserError, messageOf, OutcomeUnknownError } from '../errors.js';
import type { ConnectOptions } from '../options.js';
import { query } from '../paths.js';
import { Access } from '../trust/access.js';
import { Call, type Answer } from './call.js';
import { FARTHEST_MS, TICK_MS } from './node.js';
import { Nodes, type NodeList } from './nodes.js';
import type { Request } from './request.js';

const DEFAULT_TIMEOUT_MS = 10_000;
const UPKEEP_MS = 2000;
const LIST_MS = 30_000;
const LIST_NODES: Request = { method: 'GET', path: '/v1/nodes' };

const closed = () => new HawserError('closed', 'the client is closed');

/** Runs calls, and keeps the list of nodes and the caller's files up to date. One timer serves all deadlines. */
export class Cluster {
  readonly #options: ConnectOptions;
  readonly #nodes: Nodes;
  readonly #calls = new Set<Call>();
  readonly #ticker = setInterval(this.#tick.bind(this), TICK_MS).unref();
  readonly #upkeep = setInterval(() => void this.#reload().then(this.#discover.bind(this)), UPKEEP_MS).unref();
  /** The calls that keep the process alive, which the client's own do not. */
  #awaited = 0;
  #listedAt = 0;
  #listing = false;
  #lastWarning = '';
  #closed = false;

  constructor(options: ConnectOptions, access: Access) {
    this.#options = options;
    this.#nodes = new Nodes(access);
    void this.#discover();
  }

  call(request: Request): Promise<Answer> {
    return new Promise((resolve, reject) => {
      if (this.#closed) throw request.earlier?.inDoubt ? new OutcomeUnknownError(closed()) : closed();
      const awaited = request !== LIST_NODES;
      if (awaited && this.#awaited++ === 0) this.#ticker.ref();
      const call = new Call(this.#nodes, request, this.#options.timeoutMs ?? DEFAULT_TIMEOUT_MS, (outcome) => {
        if (awaited && --this.#awaited === 0) this.#ticker.unref();
        this.#calls.delete(call);
        if (outcome instanceof Error) reject(outcome);
        else resolve(outcome);
      });
      this.#calls.add(call);
      call.start();
    });
  }

  text(request: Request): Promise<string> {
    return this.call(request).then((reply) => reply.body as string);
  }

  /** Only for replies without users' data, whose numbers JSON.parse could round. */
  json<T>(request: Request): Promise<T> {
    return this.call(request).then((reply) => JSON.parse(reply.body as string) as T);
  }

  /** Every item of a list that comes in pages, each of which has them in `field`. */
  async *list<T>(path: string, field: string, parameters: Parameters<typeof query>[0] = {}): AsyncGenerator<T, void> {
    for (let after: string | null | undefined; after !== null;) {
      const page: Record<string, unknown> = await this.json({
        method: 'GET',
        path: path + query({ ...parameters, after }),
      });
      after = page.next as string | null;
      yield* page[field] as T[];
    }
  }

  close(): void {
    this.#closed = true;
    clearInterval(this.#ticker);
    clearInterval(this.#upkeep);
    // The newest first, so that none that waits is sent on a connection that another frees.
    for (const call of [...this.#calls].reverse()) call.fail(closed());
    for (const node of this.#nodes.all) node.hangUp(closed());
  }

  #tick(): void {
    const up = this.#nodes.all.filter((node) => !node.down);
    const nearestMs = Math.min(FARTHEST_MS, ...up.map((node) => node.quickestMs));
    for (const node of this.#nodes.all) {
      const anotherIsUp = up.some((other) => other !== node && !other.down);
      node.tick(anotherIsUp, nearestMs);
    }
    const now = performance.now();
    for (const call of this.#calls) call.tick(now);
  }

  /** A file that has gone bad, as while it is being written, leaves the last good one in force. */
  async #reload(): Promise<void> {
    try {
      const access = await Access.load(this.#options, this.#nodes.access);
      if (access !== this.#nodes.access) this.#nodes.renew(access);
      this.#lastWarning = '';
    } catch (error) {
      const warning = `${messageOf(error)}; the client goes on with what it read before`;
      if (warning !== this.#lastWarning) process.emitWarning(warning, 'HawserWarning');
      this.#lastWarning = warning;
    }
  }

  /** No call waits for this, because the list needs the directory and appends and reads do not. */
  async #discover(): Promise<void> {
    const inDoubt = !this.#nodes.isListed || this.#nodes.all.some((node) => node.down && node.active);
    if (this.#options.discover === false || this.#listing || (!inDoubt && performance.now() - this.#listedAt < LIST_MS))
      return;
    this.#listing = true;
    try {
      this.#nodes.adopt(await this.json<NodeList>(LIST_NODES));
      this.#listedAt = performance.now();
    } catch {
      // Every node may have moved, and a seed's name may lead to one. The caller's own calls report the cause.
      this.#nodes.addSeeds();
    } finally {
      this.#listing = false;
    }
  }
}
