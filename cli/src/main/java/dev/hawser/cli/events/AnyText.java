package dev.hawser.cli.events;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Lets {@code --option=VALUE} carry a value that looks like an option. After a space, that is still a slip. */
final class AnyText implements IParameterPreprocessor {
    @Override
    public boolean preprocess(Stack<String> args, CommandSpec command, ArgSpec option, Map<String, Object> info) {
        boolean attached = "=".equals(info.get("separator")) && args.peek().startsWith("-");
        if (attached) {
            option.setValue(args.pop());
        }
        return attached;
    }
}
