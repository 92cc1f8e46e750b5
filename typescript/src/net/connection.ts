import { isIP } from 'node:net';
import { checkServerIdentity, connect, type PeerCertificate, type TLSSocket } from 'node:tls';
import { Client, type buildConnector, type Dispatcher } from 'undici';
import type { Access } from '../trust/access.js';
import type { Request } from './request.js';

/** A node closes an idle connection after 60 s. */
const IDLE_MS = 50_000;
/** An event stream is never silent for more than 15 s. */
const SILENT_BODY_MS = 20_000;
/** Node.js gives up on one of a name's addresses after so long, and never returns to it. Its default is too short for a distant node. */
const DISTANT_ADDRESS_MS = 1000;

/** The names at which no address has answered in the default time. The others leave a dead address sooner. */
const distant = new Set<string>();

export interface Trust {
  readonly access: Access;
  /** Whether a certificate that TLS accepts is that of a removed node or a retired key. */
  refuses(certificate: PeerCertificate): boolean;
}

export class UntrustedError extends Error {}

/** One connection to a node, which carries one request at a time, and is dialled again when it is next needed. */
export class Connection {
  readonly #client: Client;
  readonly #trust: Trust;
  #socket: TLSSocket | undefined;
  #certificate: PeerCertificate | undefined;

  constructor(origin: string, trust: Trust) {
    this.#trust = trust;
    this.#client = new Client(origin, {
      connect: this.#dial.bind(this),
      keepAliveTimeout: IDLE_MS,
      headersTimeout: 0,
      bodyTimeout: SILENT_BODY_MS,
    });
  }

  send({ method, path, body, endless, id, history }: Request, handler: Dispatcher.DispatchHandlers): void {
    const accept = endless ? 'text/event-stream' : 'application/json';
    const headers = ['authorization', `Bearer ${this.#trust.access.key}`, 'accept', accept];
    if (id) headers.push('hawser-request-id', id);
    if (history) headers.push('hawser-history', String(history));
    this.#client.dispatch({ method, path, headers, body: body ?? null }, handler);
  }

  /** Whether what the client has learned since the handshake speaks against the certificate. */
  get isRefused(): boolean {
    return this.#certificate !== undefined && this.#trust.refuses(this.#certificate);
  }

  destroy(): void {
    void this.#client.destroy();
    this.#socket?.destroy();
  }

  /** The socket is made here so that it can be closed during its handshake, which a frozen node never ends. */
  #dial({ hostname, port }: buildConnector.Options, done: buildConnector.Callback): void {
    const socket = connect({
      host: hostname,
      port: Number(port || 443),
      ...(distant.has(hostname) && { autoSelectFamilyAttemptTimeout: DISTANT_ADDRESS_MS }),
      servername: isIP(hostname) ? '' : hostname,
      secureContext: this.#trust.access.tls,
      // Whatever NODE_TLS_REJECT_UNAUTHORIZED says.
      rejectUnauthorized: true,
      checkServerIdentity: (host, certificate) => {
        this.#certificate = certificate;
        return this.isRefused
          ? new Error('it is of a removed node or a retired key')
          : checkServerIdentity(host, certificate);
      },
    });
    const fail = (error: Error) => {
      if (
        error instanceof AggregateError &&
        error.errors.some((each: NodeJS.ErrnoException) => each.code === 'ETIMEDOUT')
      )
        distant.add(hostname);
      const refused = socket.authorizationError as unknown;
      done(refused ? new UntrustedError(`its certificate is not trusted: ${error.message}`) : error, null);
    };
    this.#socket = socket
      .setNoDelay()
      .once('error', fail)
      .once('secureConnect', () => {
        done(null, socket.off('error', fail));
      });
  }
}
