<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.postrider</groupId>
  <artifactId>postrider-benchmarks</artifactId>
  <version>0.7.0</version>
  <packaging>pom</packaging>
  <description>Builds the comparisons together with Postrider, and keeps them out of its own build.</description>

  <modules>
    <module>..</module>
    <module>kafka-streams</module>
  </modules>
</project>
