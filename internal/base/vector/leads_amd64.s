//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// CLEARS keeps those lanes of K1 in which the offsets in Z3 outweigh the doubt over the times in Z2.
#define CLEARS \
	VANDNPD Z2, Z18, Z2 \
	VMULPD  Z13, Z2, Z2 \
	VADDPD  Z14, Z2, Z2 \
	VXORPD  Z17, Z3, Z3 \
	VCMPPD  $0x1e, Z2, Z3, K1, K1

TEXT ·rivals512(SB), NOSPLIT, $0-40
	MOVQ         l+0(FP), R8
	MOVQ         t+8(FP), SI
	MOVQ         v+16(FP), DI
	MOVQ         n+24(FP), CX
	MOVQ         CX, R9
	VPBROADCASTQ (Lead_Line+Line_T)(R8), Z8
	VBROADCASTSD (Lead_Line+Line_V)(R8), Z9
	VBROADCASTSD (Lead_Line+Line_Slope)(R8), Z10
	VBROADCASTSD Lead_Since(R8), Z11
	VBROADCASTSD Lead_Offset(R8), Z12
	VBROADCASTSD Lead_Doubt(R8), Z13
	VBROADCASTSD Lead_Margin(R8), Z14
	MOVQ         $0x8000000000000000, AX
	VPBROADCASTQ AX, Z18
	MOVQ         $0x3af0000000000000, AX // Scale
	VPBROADCASTQ AX, Z16
	VANDPD       Z18, Z12, Z17
	MOVL         $255, R10
	MOVL         $8, R11

eight:
	MOVQ        CX, DX
	CMPQ        DX, R11
	CMOVQGT     R11, DX
	BZHIQ       DX, R10, AX
	KMOVB       AX, K1
	VMOVDQU64.Z (SI), K1, Z0
	VMULPD.Z    (DI), Z16, K1, Z1
	VPSUBQ      Z8, Z0, Z0
	VCVTQQ2PD   Z0, Z0
	VSUBPD      Z9, Z1, Z1
	VMULPD      Z10, Z0, Z2
	VSUBPD      Z2, Z1, Z1
	VSUBPD      Z0, Z11, Z2
	VSUBPD      Z1, Z12, Z3
	CLEARS
	VADDPD      Z0, Z11, Z2
	VADDPD      Z1, Z12, Z3
	CLEARS
	KMOVB       K1, AX
	POPCNTL     AX, AX
	SUBQ        AX, R9
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JG          eight

	MOVQ R9, rivals+32(FP)
	VZEROUPPER
	RET
