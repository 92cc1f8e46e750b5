package dev.hawser.node.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the endpoint for a method and path. */
final class Endpoints {
    /** Refuses by throwing a {@link Problem}, or by failing with one. */
    interface Endpoint {
        CompletableFuture<Response> serve(HttpCall call);

        /** How a caller is told of a refusal, whether that came from {@link #serve} or before it. */
        default Response refuse(Target target, HttpHeaders request, Problem problem) {
            return problem.response();
        }
    }

    private record Route(String method, String template, List<String> segments, Endpoint endpoint) {
        boolean matches(List<String> path) {
            boolean same = path.size() == segments.size();
            for (int i = 0; same && i < path.size(); i++) {
                same = segments.get(i).startsWith("{") || segments.get(i).equals(path.get(i));
            }
            return same;
        }
    }

    private final List<Route> routes = new ArrayList<>();

    /** A segment in braces matches any name. */
    Endpoints add(String method, String template, Endpoint endpoint) {
        routes.add(new Route(method, template, List.of(template.substring(1).split("/", -1)), endpoint));
        return this;
    }

    Endpoint find(String method, List<String> path) {
        String wanted = method.equals("HEAD") ? "GET" : method;
        for (Route route : routes) {
            if (route.method.equals(wanted) && route.matches(path)) {
                return route.endpoint;
            }
        }
        String allowed = routes.stream().filter(route -> route.matches(path)).map(Route::method)
                .collect(Collectors.joining(", "));
        if (allowed.isEmpty()) {
            throw new Problem(404, "not_found", "no such path; a stream's events are at"
                    + " /v1/tenants/TENANT/streams/STREAM/events, with any slash in a name written as %2F");
        }
        throw new Problem(405, "method_not_allowed", "this path takes " + allowed).withHeader("allow", allowed);
    }

    /** Each route as {@code METHOD /template}. */
    List<String> operations() {
        return routes.stream().map(route -> route.method + " " + route.template).toList();
    }
}
