import { HawserError, messageOf, OutcomeUnknownError } from '../errors.js';
import { UntrustedError } from './connection.js';
import { Exchange, type Reply } from './exchange.js';
import type { Node } from './node.js';
import type { Nodes } from './nodes.js';
import { foreignRefusal, parseProblem } from './problems.js';
import type { Request } from './request.js';

/** A node that answers probes can still be cut off from its peers, so once it is this late another is asked too. */
const SECOND_OPINION_MS = 500;
const SLOW_LINK_BYTES_PER_MS = 250;
const IMMEDIATE_RETRIES = 2;
const LONGEST_PAUSE_MS = 500;
/** What a node's `Retry-After` asks for. */
const OVERLOAD_PAUSE_MS = 1000;

/** `inDoubt` says whether another try may have written. */
export type Answer = Reply & { inDoubt: boolean };

/** One call, through as many tries at as many nodes as its deadline allows. */
export class Call {
  readonly #nodes: Nodes;
  readonly #request: Request;
  readonly #timeoutMs: number;
  readonly #done: (outcome: Answer | HawserError) => void;
  readonly #began: number;
  readonly #tried: Node[] = [];
  #underWay: Exchange[] = [];
  #nextTryAt = 0;
  #patienceMs = 0;
  /** Whether a try that has ended may have written. */
  #inDoubt: boolean;
  #untrusted = 0;
  #setback: HawserError | undefined;

  constructor(nodes: Nodes, request: Request, timeoutMs: number, done: (outcome: Answer | HawserError) => void) {
    this.#nodes = nodes;
    this.#request = request;
    this.#timeoutMs = timeoutMs + (request.waitMs ?? 0);
    this.#done = done;
    this.#began = request.earlier?.began ?? performance.now();
    this.#inDoubt = request.earlier?.inDoubt ?? false;
  }

  start(): void {
    const refusal = this.#request.earlier?.refusal;
    if (refusal) this.#refused(refusal);
    else this.tick(performance.now());
  }

  tick(now: number): void {
    if (this.#request.signal?.aborted) {
      this.fail(new HawserError('unavailable', 'the call was stopped'));
    } else if (now - this.#began > this.#timeoutMs) {
      this.fail(this.#setback ?? new HawserError('unavailable', `no node answered within ${this.#timeoutMs} ms`));
    } else if (this.#underWay.some((exchange) => !exchange.connection)) {
      // To double a try that still waits for a connection would only add to the load.
      this.#nextTryAt = now + this.#patienceMs;
    } else if (now >= this.#nextTryAt && this.#underWay.length < (this.#request.repeat ? 1 : 2)) {
      this.#try(now);
    }
  }

  fail(error: HawserError): void {
    const { method, provesUnwritten } = this.#request;
    const unknown = method !== 'GET' && this.#mayHaveWritten;
    this.#end(unknown && !provesUnwritten?.(error) ? new OutcomeUnknownError(error) : error);
  }

  get #mayHaveWritten(): boolean {
    return this.#inDoubt || this.#underWay.some((exchange) => exchange.sent);
  }

  #try(now: number): void {
    const node = this.#nodes.choose(this.#tried, this.#request.appendsTo);
    const { waitMs = 0, body = '' } = this.#request;
    this.#patienceMs = SECOND_OPINION_MS + 3 * node.usualMs + waitMs / 2 + body.length / SLOW_LINK_BYTES_PER_MS;
    this.#nextTryAt = now + this.#patienceMs;
    this.#tried.push(node);
    if (this.#underWay[0]?.node === node) return;
    const exchange: Exchange = new Exchange(node, this.#request, (outcome) => {
      this.#underWay = this.#underWay.filter((other) => other !== exchange);
      if (outcome instanceof Error) this.#broke(exchange, outcome);
      else this.#answered(outcome);
    });
    this.#underWay.push(exchange);
    node.send(exchange);
  }

  #answered(reply: Reply): void {
    if (reply.status < 300) {
      for (const node of this.#tried.slice(0, this.#tried.indexOf(reply.node))) node.avoid();
      const { appendsTo } = this.#request;
      if (appendsTo !== undefined && reply.leader) this.#nodes.noteLeader(appendsTo, reply.leader);
      this.#end(Object.assign(reply, { inDoubt: this.#mayHaveWritten }));
      return;
    }
    const problem = parseProblem(reply.body as string);
    const refusal = problem ?? foreignRefusal(reply);
    this.#inDoubt ||= problem ? problem.code === 'outcome_unknown' : reply.status >= 500;
    this.#refused(refusal);
  }

  #refused(refusal: HawserError): void {
    if (!refusal.retryable || refusal.code === 'disk_full') this.fail(refusal);
    else this.#retry((this.#setback = refusal));
  }

  #broke(exchange: Exchange, cause: Error): void {
    const error = new HawserError('unavailable', `${exchange.node.origin}: ${messageOf(cause)}`, { cause });
    this.#inDoubt ||= exchange.sent;
    // What a node has said, or a certificate, explains more than a dead node does.
    if (!this.#setback || cause instanceof UntrustedError) this.#setback = error;
    if (cause instanceof UntrustedError) this.#untrusted++;
    if (this.#untrusted === this.#tried.length && this.#nodes.all.every((node) => this.#tried.includes(node)))
      this.fail(error);
    else this.#retry(error);
  }

  #retry(error: HawserError): void {
    const now = performance.now();
    if (this.#inDoubt && this.#request.repeat === 'never') {
      this.fail(error);
    } else if (error.code === 'overloaded') {
      this.#nextTryAt = now + OVERLOAD_PAUSE_MS * (1 + Math.random() / 4);
    } else {
      const pause = Math.min(LONGEST_PAUSE_MS, (now - this.#began) / 4);
      this.#nextTryAt = this.#tried.length <= IMMEDIATE_RETRIES ? now : now + pause * (0.5 + Math.random() / 2);
    }
  }

  #end(outcome: Answer | HawserError): void {
    for (const exchange of this.#underWay) exchange.cancel();
    this.#done(outcome);
  }
}
