<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.postrider</groupId>
    <artifactId>postrider</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>postrider-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-routing</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
