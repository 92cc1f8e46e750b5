package dev.hawser.lab.torture.history;

public record StreamName(String tenant, String name) {
    @Override
    public String toString() {
        return tenant + "/" + name;
    }
}
